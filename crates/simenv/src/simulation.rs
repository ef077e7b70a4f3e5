//! Runs one seed on its own Tokio runtime, and turns a panic in any task into the run's result.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::oneshot;

use crate::context::Context;
use crate::{Host, SimulatedNetwork, SimulatedObjectStore};

/// Without a pending timer, a deadlocked run would block its thread forever.
const VIRTUAL_TIME_LIMIT: Duration = Duration::from_secs(365 * 24 * 3600);

thread_local! {
    static PANIC_SENDER: RefCell<Option<(u64, oneshot::Sender<String>)>> =
        const { RefCell::new(None) };
}

#[derive(Debug, thiserror::Error)]
#[error("seed {seed}: {message}")]
pub struct SimulationPanic {
    pub seed: u64,
    pub message: String,
}

/// The hosts and the network of one run.
#[derive(Clone)]
pub struct Simulation {
    context: Arc<Context>,
    network: SimulatedNetwork,
    object_store: SimulatedObjectStore,
    hosts: Arc<Mutex<Vec<Host>>>,
}

impl Simulation {
    /// Adds a host with an empty disk. Other hosts reach it at `name:PORT`.
    pub fn add_host(&self, name: &str) -> Host {
        let host = Host::new(
            name,
            self.context.clone(),
            self.network.clone(),
            self.object_store.attach_host(name),
        );
        self.hosts.lock().push(host.clone());
        host
    }

    pub fn get_network(&self) -> &SimulatedNetwork {
        &self.network
    }

    pub fn get_object_store(&self) -> &SimulatedObjectStore {
        &self.object_store
    }

    /// Returns a new generator that derives from the seed.
    pub fn create_random_generator(&self) -> SmallRng {
        SmallRng::from_rng(&mut *self.context.lock_random())
    }

    /// Returns the virtual time since the start of the run.
    pub fn get_elapsed_time(&self) -> Duration {
        self.context.get_elapsed_time()
    }

    /// Returns a hash of the time and content of every poll, network write and disk write so far.
    pub fn get_trace_hash(&self) -> u64 {
        self.context.get_trace_hash()
    }
}

/// A hook also sees the panics that Tokio or a `RemoteHandle` would catch and discard.
fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |information| {
            if let Some((seed, sender)) = PANIC_SENDER.take() {
                eprintln!("panic in the simulation of seed {seed}");
                let _ = sender.send(information.to_string());
            }
            previous_hook(information);
        }));
    });
}

/// Runs `main` until it returns or any task panics. `main` belongs to no host.
pub fn run_simulation<T>(
    seed: u64,
    main: impl AsyncFnOnce(Simulation) -> T,
) -> Result<T, SimulationPanic> {
    install_panic_hook();
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let result = runtime.expect("a runtime without I/O needs no system resource").block_on(async {
        let (panic_sender, mut panic_receiver) = oneshot::channel();
        PANIC_SENDER.set(Some((seed, panic_sender)));
        let context = Arc::new(Context::new(seed));
        let network = SimulatedNetwork::new(context.clone());
        let object_store = SimulatedObjectStore::new(context.clone());
        let simulation = Simulation { context, network, object_store, hosts: Arc::default() };
        let main = AssertUnwindSafe(async { main(simulation.clone()).await }).catch_unwind();
        let result = tokio::select! {
            biased;
            Ok(message) = &mut panic_receiver => Err(message),
            result = main => match panic_receiver.try_recv() {
                Ok(message) => Err(message),
                Err(_) => result.map_err(|_| "the main task panicked".to_owned()),
            },
            () = tokio::time::sleep(VIRTUAL_TIME_LIMIT) => {
                Err(format!("deadlock: no result after {VIRTUAL_TIME_LIMIT:?} of virtual time"))
            }
        };
        PANIC_SENDER.set(None);
        // A reference cycle in the code under test must not keep a disk's content in memory.
        simulation.hosts.lock().drain(..).for_each(|host| host.erase_disk());
        simulation.object_store.erase_objects();
        result
    });
    result.map_err(|message| SimulationPanic { seed, message })
}

/// Like [`run_simulation`], but panics with the seed if any task panics.
pub fn run_test<T>(seed: u64, main: impl AsyncFnOnce(Simulation) -> T) -> T {
    run_simulation(seed, main).unwrap_or_else(|error| panic!("{error}"))
}
