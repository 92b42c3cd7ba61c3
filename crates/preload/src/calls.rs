//! The functions of the C library that this one stands in for.

/// Defines each of the functions, which have one signature.
///
/// - `first` is done before every call.
/// - `answer` gives the result, or `None` for the real call.
/// - `otherwise` is the system call to make if the C library is too old to have the function. A program may look for it by name.
/// - `never_waits` says whether a call that has been interrupted is made again.
/// - `sends` names the socket and the flags of a call that is then made again, if it need not wait.
/// - `connects` names the socket of a `connect`, which is made again if it had not begun.
/// - `last` is done after the real call.
///
/// A variadic function is declared with all the arguments that it can have, which this architecture passes in the same way.
macro_rules! stand_in {
    ([$($name:ident),+] $arguments:tt -> $result:ty, $body:tt) => {
        $(stand_in!($name $arguments -> $result, $body);)+
    };
    ($name:ident ($($argument:ident: $type:ty),*) -> $result:ty, {
        $(first: $first:expr,)? $(answer: $answer:expr,)? $(otherwise: ($($call:expr),+),)?
        $(never_waits: $never_waits:expr,)? $(sends: ($socket:ident, $flags:ident),)?
        $(connects: $dialling:ident,)? $(last: $last:expr,)?
    }) => {
        #[unsafe(no_mangle)]
        #[allow(unused_variables, unreachable_code, reason = "each part of the body is optional")]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            type Real = unsafe extern "C" fn($($type,)* ...) -> $result;
            static NEXT: $crate::next::Next = $crate::next::Next::new();
            let (real, is_plain) = NEXT.get(stringify!($name));
            // SAFETY: the program has passed what the function of this name takes.
            unsafe {
                $($first;)?
                $(if is_plain && let Some(result) = $answer {
                    return result;
                })?
                if real == 0 {
                    $(return $crate::calls::errno::result_of($crate::kernel::system_call!($($call),+)) as $result;)?
                    return $crate::calls::errno::fail($crate::calls::errno::ENOSYS) as $result;
                }
                let call = |$($flags: core::ffi::c_int)?| core::mem::transmute::<usize, Real>(real)($($argument),*);
                $(return $crate::calls::errno::despite_signals(call, || $never_waits);)?
                $(return $crate::calls::supervised::send($socket, $flags, call);)?
                $(return $crate::calls::supervised::connect_despite_signals($dialling, call);)?
                let result = call($($flags)?);
                $($last;)?
                result
            }
        }
    };
}

mod confinement;
mod errno;
mod names;
mod realpath;
mod stat;
mod supervised;
