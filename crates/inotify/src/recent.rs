//! What has arrived since the last moment at which every watch was known.
//!
//! A watch is discovered some time after it was added, and must then hear of what it has missed.

use std::collections::VecDeque;

use tokio::time::Instant;

/// Items in the order of their arrival. The oldest are dropped if they weigh too much together.
pub(crate) struct Recent<T> {
    items: VecDeque<(Instant, usize, T)>,
    weight: usize,
    weight_max: usize,
    /// When the last item arrived that was missed or dropped.
    incomplete_until: Option<Instant>,
}

impl<T> Recent<T> {
    pub(crate) fn new(weight_max: usize) -> Self {
        Self { items: VecDeque::new(), weight: 0, weight_max, incomplete_until: None }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// When the oldest arrived, of those that came after `moment`.
    pub(crate) fn start_after(&self, moment: Option<Instant>) -> Option<Instant> {
        self.items.iter().map(|(arrived, ..)| *arrived).find(|arrived| Some(*arrived) > moment)
    }

    /// A moment since which there have been all the items, and any gap.
    pub(crate) fn beginning(&self) -> Option<Instant> {
        self.items.iter().map(|(arrived, ..)| *arrived).chain(self.incomplete_until).min()
    }

    pub(crate) fn push(&mut self, arrived: Instant, weight: usize, item: T) {
        self.items.push_back((arrived, weight, item));
        self.weight += weight;
        while self.weight > self.weight_max {
            self.drop_oldest();
        }
    }

    /// Notes that some items have been missed.
    pub(crate) fn note_gap(&mut self, noticed: Instant) {
        self.incomplete_until = self.incomplete_until.max(Some(noticed));
    }

    pub(crate) fn forget_before(&mut self, moment: Instant) {
        while self.items.front().is_some_and(|(arrived, ..)| *arrived < moment) {
            self.drop_oldest();
        }
        if self.items.is_empty() {
            self.items = VecDeque::new();
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter().map(|(.., item)| item)
    }

    /// Those that arrived before `moment`, each with its time.
    pub(crate) fn before(&self, moment: Instant) -> impl Iterator<Item = (Instant, &T)> {
        self.items.iter().map(|(at, _, item)| (*at, item)).filter(move |(at, _)| *at < moment)
    }

    pub(crate) fn since(&self, moment: Instant) -> impl Iterator<Item = &T> {
        self.items.iter().filter(move |(arrived, ..)| *arrived >= moment).map(|(.., item)| item)
    }

    pub(crate) fn has_gap_since(&self, moment: Instant) -> bool {
        self.incomplete_until.is_some_and(|until| until >= moment)
    }

    fn drop_oldest(&mut self) {
        if let Some((arrived, weight, _)) = self.items.pop_front() {
            self.weight -= weight;
            self.incomplete_until = self.incomplete_until.max(Some(arrived));
        }
    }
}
