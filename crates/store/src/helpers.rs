//! Threads that help a start to read its folder, and end when it has.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::mpsc;
use std::thread;

use tidewater_ledger::Threads;

/// A new thread for each item but the first, which is the caller's.
pub(crate) struct NewThreads;

impl Threads for NewThreads {
    fn each<T: Send>(&mut self, items: &mut [T], work: impl Fn(usize, &mut T) + Sync) {
        let (mut items, work) = (items.iter_mut().enumerate(), &work);
        thread::scope(|scope| {
            let own = items.next();
            items.for_each(|(index, item)| _ = scope.spawn(move || work(index, item)));
            own.into_iter().for_each(|(index, item)| work(index, item));
        });
    }
}

/// Gives `take` what `read` makes of each number in turn, until it breaks off. Each of the `helpers`
/// reads up to two numbers ahead. With none, the caller reads.
pub(crate) fn read_ahead<T: Send, B>(
    helpers: usize,
    mut numbers: RangeInclusive<u64>,
    read: impl Fn(u64) -> T + Sync,
    mut take: impl FnMut(u64, T) -> ControlFlow<B>,
) -> ControlFlow<B> {
    if helpers == 0 {
        return numbers.try_for_each(|number| take(number, read(number)));
    }
    let read = &read;
    thread::scope(|scope| {
        let start = |helper| {
            let (sender, receiver) = mpsc::sync_channel(1);
            let mut share = numbers.clone().skip(helper).step_by(helpers);
            scope.spawn(move || share.all(|number| sender.send(read(number)).is_ok()));
            receiver
        };
        let receivers = Vec::from_iter((0..helpers).map(start));
        numbers.zip(receivers.iter().cycle()).try_for_each(|(number, receiver)| {
            take(number, receiver.recv().expect("only a panic ends a helper early"))
        })
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    #[test]
    fn results_come_in_order_and_little_is_read_past_the_last_that_is_taken() {
        for helpers in 0..4 {
            let (highest, mut taken) = (AtomicU64::new(0), Vec::new());
            let read = |number| (highest.fetch_max(number, Relaxed), number * 10).1;
            let ended = read_ahead(helpers, 5..=u64::MAX, read, |number, result| {
                taken.push(result);
                if number == 40 { ControlFlow::Break(number) } else { ControlFlow::Continue(()) }
            });
            assert_eq!(ended, ControlFlow::Break(40));
            assert!(taken.into_iter().eq((5..=40).map(|number| number * 10)));
            assert!(highest.into_inner() <= 40 + 2 * helpers as u64);
        }
    }
}
