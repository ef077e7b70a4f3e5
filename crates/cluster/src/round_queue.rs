//! Lets the requests that wait at the same time share one round of peer calls.

use tokio::sync::{Mutex, mpsc, oneshot};

const MAX_WAITERS_PER_ROUND: usize = 4096;

/// `None` requests a round without waiting for it.
type Waiter = Option<oneshot::Sender<()>>;

/// A waiter takes no lock, so fork work cannot hold up production.
pub(crate) struct RoundQueue {
    sender: mpsc::UnboundedSender<Waiter>,
    receiver: Mutex<mpsc::UnboundedReceiver<Waiter>>,
}

/// The waiters of one round. Dropping it reports a failure.
#[derive(Default)]
pub(crate) struct Round(Vec<Waiter>);

impl Round {
    pub fn report_success(self) {
        self.0.into_iter().flatten().for_each(|waiter| _ = waiter.send(()));
    }
}

impl Default for RoundQueue {
    fn default() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self { sender, receiver: receiver.into() }
    }
}

impl RoundQueue {
    /// Returns whether the next round succeeds. It starts after this call.
    pub async fn join_round(&self) -> bool {
        let (waiter, result) = oneshot::channel();
        let _ = self.sender.send(Some(waiter));
        result.await.is_ok()
    }

    pub fn request_round(&self) {
        let _ = self.sender.send(None);
    }

    /// Returns once a request waits. It is safe to cancel.
    pub async fn start_round(&self) -> Round {
        let (mut receiver, mut waiters) = (self.receiver.lock().await, Vec::new());
        while waiters.is_empty() {
            receiver.recv_many(&mut waiters, MAX_WAITERS_PER_ROUND).await;
            waiters.retain(|waiter| !waiter.as_ref().is_some_and(oneshot::Sender::is_closed));
        }
        Round(waiters)
    }
}
