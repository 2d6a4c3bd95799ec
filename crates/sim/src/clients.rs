//! The client machines, each of which runs the recording workload.

use std::cell::Cell;
use std::time::Duration;

use piecelog_check::{Recorder, WorkloadOptions, run_client};
use piecelog_client::{Client, ClusterAccess};
use piecelog_sim_platform::{Machine, Random, Simulation};

use crate::parameters::{generate_client_options, generate_workload};

pub(crate) struct Clients {
    pub(crate) clients: Vec<SimulatedClient>,
    pub(crate) recorder: Recorder,
    pub(crate) workload: WorkloadOptions,
    pub(crate) access: ClusterAccess,
    random: Random,
}

pub(crate) struct SimulatedClient {
    pub(crate) machine: Machine,
    /// Identifies the machine's current process in the history.
    pub(crate) client_id: Cell<u64>,
    /// Applies from the next process on.
    pub(crate) site: Cell<Option<&'static str>>,
}

impl Clients {
    pub(crate) fn new(simulation: &Simulation, access: ClusterAccess) -> Self {
        let random = simulation.random.clone();
        let add_client = |index| SimulatedClient {
            machine: simulation.add_machine(&format!("client-{index}")),
            client_id: Cell::default(),
            site: Cell::default(),
        };
        Self {
            clients: (0..random.sample_range(2..=4)).map(add_client).collect(),
            recorder: Recorder::new(simulation.start_time),
            workload: generate_workload(&random),
            access,
            random,
        }
    }

    pub(crate) fn start_processes(&self) {
        self.clients.iter().for_each(|client| self.start_process(client));
    }

    pub(crate) fn kill_processes(&self) {
        self.clients.iter().for_each(|client| client.machine.kill_process());
    }

    /// Replaces any process on the client's machine with a new one.
    pub(crate) fn start_process(&self, client: &SimulatedClient) {
        self.start_process_with_pause(client, self.workload.mean_pause);
    }

    pub(crate) fn start_process_with_pause(&self, client: &SimulatedClient, mean_pause: Duration) {
        client.client_id.set(self.random.sample_range(1..1 << 32));
        let workload = WorkloadOptions {
            client_id: Some(client.client_id.get()),
            mean_pause,
            ..self.workload.clone()
        };
        let access =
            ClusterAccess { site: client.site.get().map(Into::into), ..self.access.clone() };
        let recorder = self.recorder.clone();
        let options = generate_client_options(&self.random);
        let environment = client.machine.start_process();
        let task = environment.clone().spawn(async move {
            let client = loop {
                match Client::connect(environment.clone(), access.clone(), options.clone()).await {
                    Ok(client) => break client,
                    Err(_) => tokio::time::sleep(workload.mean_pause).await,
                }
            };
            run_client(&environment, &client, &recorder, &workload).await;
        });
        task.detach();
    }
}
