//! Tasks that borrow from what an [`Arc`] holds.
//!
//! Nearly every request is answered by the thread that read it, and readers on different processors must not contend for a
//! count of references. So a request's work only borrows the server, and takes a reference if it has to become a task.

use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

type Work<'a> = Pin<Box<dyn Future<Output = ()> + Send + 'a>>;

/// Lends an owner's contents. Nothing else is known to last for `'a`, unless it lasts for ever.
pub struct Scope<'a, T> {
    owner: &'a Arc<T>,
    /// Keeps `'a` from being shortened to the life of some other borrow.
    invariant: PhantomData<fn(&'a ()) -> &'a ()>,
}

/// Its fields are dropped in this order.
struct Task<T> {
    work: Work<'static>,
    _owner: Arc<T>,
}

/// Runs `body`, whose tasks may borrow from `owner`.
///
/// They may borrow nothing else:
///
/// ```compile_fail,E0597
/// let (owner, local) = (std::sync::Arc::new(1), 2);
/// let borrowed = &local;
/// tarn_linux::scope::scope(&owner, |scope| scope.spawn(async move { assert_eq!(*borrowed, 2) }));
/// ```
pub fn scope<T: 'static, R>(owner: &Arc<T>, body: impl for<'a> FnOnce(Scope<'a, T>) -> R) -> R {
    body(Scope { owner, invariant: PhantomData })
}

impl<'a, T: Send + Sync + 'static> Scope<'a, T> {
    /// What the owner holds.
    pub fn get(&self) -> &'a T {
        self.owner
    }

    /// Makes `work` a task of the current runtime.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'a) {
        // SAFETY: the body of `scope` must do for any `'a`, so `work` can have borrowed for that long only
        // through `get`. The task keeps that allocation, which never moves, until `work` has been dropped.
        let work = unsafe { std::mem::transmute::<Work<'a>, Work<'static>>(Box::pin(work)) };
        tokio::spawn(Task { work, _owner: self.owner.clone() });
    }
}

impl<T> Future for Task<T> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.work.as_mut().poll(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn only_a_task_takes_a_reference_and_it_keeps_the_owner_until_it_ends() {
        let (owner, (tell, told)) = (Arc::new(String::from("state")), oneshot::channel());
        let watched = Arc::downgrade(&owner);
        scope(&owner, |scope| {
            let state = scope.get();
            assert_eq!(watched.strong_count(), 1);
            scope.spawn(async move { tell.send(state.clone()).unwrap() });
        });
        drop(owner);
        assert_eq!(watched.strong_count(), 1);
        assert_eq!(told.await.unwrap(), "state");
        assert_eq!(watched.strong_count(), 0);
    }
}
