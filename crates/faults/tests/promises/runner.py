"""Runs the cluster, the clients and the faults. `run` starts it as PID 1 of new network, mount and PID namespaces."""

import itertools
import json
import os
import random
import re
import select
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

assert os.getpid() == 1, "start runner.py through `run`"
WORK_DIRECTORY, SEED, DURATION = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
LAYOUT = sys.argv[4]
HAS_SITES, HAS_MIGRATION = LAYOUT == "sites", LAYOUT == "migration"
# From 64 nodes, clients use relays.
STORAGE_NODE_COUNT = {"plain": 8, "migration": 8, "sites": 6, "relays": 62}[LAYOUT]
SOURCE_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
MOUNTS = ["plain", "writeback", "writeback2"]
os.chdir(WORK_DIRECTORY)
for directory in ("record", "logs", *MOUNTS, "netns", "bin"):
    os.mkdir(directory)
# A private copy keeps restarts on one build if the binary is rebuilt during the run.
shutil.copy(shutil.which("piecelog"), "bin/piecelog")
os.environ.update(
    PIECELOG_CONFIG=f"{WORK_DIRECTORY}/secrets/client.toml",
    PIECELOG_NODE_THREADS="2",
    PATH=f"{WORK_DIRECTORY}/bin:{os.environ['PATH']}",
)
log_nodes, storage_nodes = (
    [f"log{index}" for index in range(5 if HAS_SITES else 3)],
    [f"storage{index}" for index in range(STORAGE_NODE_COUNT)],
)
HALLS = {
    "hall-a": ["log0", "log1", *storage_nodes[:3]],
    "hall-b": ["log2", "log3", *storage_nodes[3:]],
}
# The source and the target of each sync process, in the order in which data flows.
SYNC_ROUTES = {
    "sync-store": ("/trees/direct", "/copies/direct"),
    "sync-archive": ("/trees/archived", f"file://{WORK_DIRECTORY}/archive"),
    "sync-restore": (f"file://{WORK_DIRECTORY}/archive", "/copies/archived"),
}
sync_processes = {}
addresses, nodes, clients, problems, process_indexes = {}, {}, {}, [], itertools.count(1)
events = open("record/events.jsonl", "w", buffering=1)  # noqa: SIM115


def run_command(command, check=True):
    result = subprocess.run(command, shell=True, capture_output=True, text=True)  # noqa: PLW1510
    if check and result.returncode:
        raise RuntimeError(f"{command}: {result.stdout}{result.stderr}")
    return result


def start_process(name, arguments, host=None, **options):
    prefix = ["nsenter", f"--net=netns/{host}"] if host else []
    return subprocess.Popen(
        prefix + arguments,
        stdout=open(f"logs/{name}.log", "a"),
        stderr=subprocess.STDOUT,
        **options,
    )


def record_event(fault, target, start, **details):
    events.write(
        json.dumps(dict(fault=fault, target=target, start=start, end=time.monotonic(), **details))
        + "\n"
    )


def add_host(name):
    addresses[name] = f"10.77.0.{len(addresses) + 2}"
    run_command(
        f"touch netns/{name} && unshare --net=netns/{name} true && ip link add name v{name} mtu 9000 type veth peer name eth0 mtu 9000 netns ./netns/{name}"
        f" && ip link set dev v{name} master majority up && nsenter --net=netns/{name} sh -c 'ip link set lo up; ip addr add {addresses[name]}/24 dev eth0; ip link set eth0 up'"
    )


def move_hosts(names, bridge):
    run_command(" && ".join(f"ip link set dev v{name} master {bridge}" for name in names))


def describe_node(name):
    site = next((hall for hall, names in HALLS.items() if name in names), "office")
    return (
        f"--node {addresses[name]},name={name},role={name.rstrip('0123456789')},data={WORK_DIRECTORY}/data/{name}"
        + f",site={site}" * HAS_SITES
    )


def start_node(name, *flags, program=None):
    flags = flags if program else ("--set", "limits.memory=1GiB", *flags)
    arguments = [program or "piecelog", "node", "run", f"secrets/nodes/{name}.toml", *flags]
    nodes[name] = start_process(name, arguments, name)


def kill_node(name):
    process = nodes.pop(name)
    if process.poll() is not None:
        problems.append(f"{name} exited by itself with {process.returncode}")
    process.kill()
    process.wait()


def wait_until(condition, timeout):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


def is_healthy(program="piecelog"):
    return not run_command(f"{program} status --check --brief --timeout 3s", check=False).returncode


def build_sync_command(name):
    return ["piecelog", "sync", *SYNC_ROUTES[name], "--delete"]


def start_sync(name):
    sync_processes[name] = start_process(name, [*build_sync_command(name), "--follow"])


def kill_sync(name):
    process = sync_processes.pop(name)
    if process.poll() is not None:
        problems.append(f"{name} exited by itself with {process.returncode}")
    process.kill()
    process.wait()


def start_client(role):
    index, environment = next(process_indexes), dict(os.environ)
    if HAS_SITES and index % 3:
        environment.update(
            PIECELOG_CONFIG=f"{WORK_DIRECTORY}/secrets/{list(HALLS)[index % 3 - 1]}.toml"
        )
    if role.startswith("previous"):
        environment.update(PYTHONPATH=f"{WORK_DIRECTORY}/previous")
    if role == "mpi":
        environment.update(LD_PRELOAD=os.environ["MPI_IO_LIBRARY"], UCX_TLS="self")
    clients[index] = (
        role,
        start_process(
            f"client-{role}",
            [
                "python",
                f"{SOURCE_DIRECTORY}/clients.py",
                WORK_DIRECTORY,
                str(SEED),
                str(index),
                role,
            ],
            "minority" if role == "minority" else None,
            env=environment,
        ),
    )
    return index


def wait_for_client(index, timeout):
    role, process = clients.pop(index)
    if not wait_until(lambda: process.poll() is not None, timeout) or process.returncode:
        problems.append(f"client {role} has exit code {process.returncode}")


def kill_clients(indexes):
    start = time.monotonic()
    for index in indexes:
        clients.pop(index)[1].kill()
    record_event("kill-client", "hot", start, killed_processes=indexes)


def kill_mount(name):
    """Returns once the server has exited, so that the event covers all calls that it has received."""
    descriptor = os.pidfd_open(find_mount_processes(name)[0])
    signal.pidfd_send_signal(descriptor, signal.SIGKILL)
    select.select([descriptor], [], [])
    os.close(descriptor)


def find_mount_processes(name):
    """Returns the PIDs in the network namespace of the mount, oldest first: the server, then its holder."""
    pids = []
    for pid in sorted(int(entry) for entry in os.listdir("/proc") if entry.isdigit()):
        try:
            if os.stat(f"/proc/{pid}/ns/net").st_ino == os.stat(f"netns/{name}").st_ino and open(  # noqa: SIM115
                f"/proc/{pid}/comm"
            ).read().startswith(("piecelog", "mount-holder", "exe")):
                pids.append(pid)
        except OSError:
            pass
    return pids


def inject_node_faults(rng, deadline):
    faults = [
        "partition",
        "kill-log",
        "wipe-log",
        "pause-log",
        "replace-storage",
        "partition",
        "kill-storage",
        "pause-storage",
        "wipe-storage",
        "kill-all",
        "restart",
    ]
    rng.shuffle(faults)
    while time.monotonic() < deadline - 4:
        time.sleep(rng.uniform(1, 2))
        # The fault model tolerates a loss of data only in a healthy cluster.
        is_loss_allowed = is_healthy()
        fault = next(
            fault
            for fault in faults
            if is_loss_allowed or not fault.startswith(("wipe", "replace"))
        )
        faults.remove(fault)
        faults.append(fault)
        targets = (
            rng.sample(log_nodes, 1)
            if fault.endswith("log")
            else rng.sample(storage_nodes, 1 if fault.startswith(("wipe", "replace")) else 2)
        )
        if fault in ("partition", "restart"):
            targets += rng.sample(log_nodes, 1)
        elif fault == "kill-all":
            targets = log_nodes + storage_nodes
        start = time.monotonic()
        if fault == "partition":
            move_hosts(targets + ["minority"], "isolated")
            start = time.monotonic()
            time.sleep(rng.uniform(4, 6))
            record_event(fault, targets, start)
            move_hosts(targets + ["minority"], "majority")
            continue
        if fault.startswith("pause"):
            for name in targets:
                nodes[name].send_signal(signal.SIGSTOP)
            time.sleep(rng.uniform(1.5, 5))
            for name in targets:
                nodes[name].send_signal(signal.SIGCONT)
        elif fault == "restart":
            for name in targets:
                nodes[name].terminate()
                nodes[name].wait(20)
                start_node(name)
        else:
            for name in targets:
                kill_node(name)
            if not fault.startswith("kill"):
                shutil.rmtree(f"data/{targets[0]}")
            time.sleep(rng.uniform(0.2, 1 if fault == "kill-all" else 3))
            if fault == "replace-storage":
                add_host(name := f"storage{len(addresses)}")
                run_command(f"piecelog init --dir secrets --add {describe_node(name)}")
                start_node(name)
                storage_nodes[storage_nodes.index(targets[0])] = name
                clients[next(process_indexes)] = (
                    "node remove",
                    start_process(
                        "remove", ["piecelog", "node", "remove", "--lost", "--no-wait", targets[0]]
                    ),
                )
            else:
                for name in targets:
                    start_node(name)
        record_event(fault, targets, start)


def get_last_probe_start():
    with open("probe") as stream:
        return float(stream.read())


def inject_outage(fault, targets, promise=None):
    """With a promise, the nodes stay out until a probe has completed without them."""
    start = time.monotonic()
    action = fault.split("-")[0]
    if action == "partition":
        move_hosts(targets + ["minority"], "isolated")
        start = time.monotonic()
    for name in targets:
        if action == "pause":
            nodes[name].send_signal(signal.SIGSTOP)
        elif action != "partition":
            nodes[name].kill() if nodes[name].poll() is None else kill_node(name)
    outage_start = time.monotonic()
    time.sleep(3)
    if promise:
        wait_until(lambda: get_last_probe_start() > outage_start, 25)
    details = {"promise": promise, "outage": [outage_start, time.monotonic()]} if promise else {}
    record_event(fault, targets, start, **details)
    if action == "partition":
        move_hosts(targets + ["minority"], "majority")
    for name in targets:
        if action == "pause":
            nodes[name].send_signal(signal.SIGCONT)
        elif action != "partition":
            nodes.pop(name).wait()
            if action == "wipe":
                shutil.rmtree(f"data/{name}")
            start_node(name)


def inject_site_faults(rng, deadline):
    """Fails the halls in turn, each as soon as the status is healthy again, and pairs of voters in between."""
    halls = itertools.cycle(rng.sample(list(HALLS.values()), 2))
    faults = ["partition-site", "wipe-site", "wipe-voters", "alternate-sites"]
    later_faults = ["kill-site", "pause-site", "kill-voters", "pause-voters", "kill-all"]
    rng.shuffle(faults)
    rng.shuffle(later_faults)
    wait_until(lambda: os.path.exists("probe"), 30)
    for fault in itertools.cycle(faults + later_faults):
        if not wait_until(is_healthy, 40):
            status = run_command("piecelog status --brief", check=False).stdout
            problems.append(f"the cluster is not healthy for 40 s before {fault}:\n{status}")
            return
        if time.monotonic() > deadline - 6:
            return
        if fault == "kill-all":
            inject_outage(fault, log_nodes + storage_nodes)
        elif fault.endswith("voters"):
            inject_outage(fault, rng.sample(log_nodes, 2), "Voters")
        elif fault == "alternate-sites":
            # The second hall fails before the first has caught up, which may cost only time.
            inject_outage(rng.choice(["kill-site", "partition-site"]), next(halls), "Sites")
            time.sleep(rng.uniform(0, 4))
            inject_outage(rng.choice(["kill-site", "partition-site"]), next(halls))
        else:
            inject_outage(fault, next(halls), "Sites")


def inject_sync_faults(rng, deadline):
    while time.monotonic() < deadline - 8:
        time.sleep(rng.uniform(4, 8))
        start, name = time.monotonic(), rng.choice(list(SYNC_ROUTES))
        kill_sync(name)
        start_sync(name)
        record_event("kill-sync", name, start)


def inject_client_faults(rng, deadline):
    faults = [
        (action, name)
        for name in ("plain", "writeback")
        for action in ("kill-mount", "long-pause-mount", "short-pause-mount", "partition-mount")
    ]
    faults += [
        ("kill-mount", "writeback"),
        ("long-pause-mount", "writeback"),
        ("kill-client", "hot"),
        ("kill-client", "hot"),
        ("pause-client", "hot"),
    ]
    # FAULTS=ACTION:TARGET,... replaces this schedule for a directed run.
    faults = [
        tuple(entry.split(":")) for entry in os.environ.get("FAULTS", "").split(",") if entry
    ] or faults
    rng.shuffle(faults)
    for fault, name in itertools.cycle(faults):
        time.sleep(rng.uniform(2, 4))
        if time.monotonic() > deadline - 6:
            return
        start = time.monotonic()
        index = rng.choice([index for index, (role, _) in list(clients.items()) if role == "hot"])
        if fault == "kill-client":
            kill_clients([index])
            start_client("hot")
            continue
        if fault == "kill-mount":
            kill_mount(name)
        elif fault == "partition-mount":
            move_hosts([name], "offline")
            time.sleep(rng.uniform(3.5, 6.5))
            move_hosts([name], "majority")
        else:
            pid = (
                clients[index][1].pid if fault == "pause-client" else find_mount_processes(name)[0]
            )
            os.kill(pid, signal.SIGSTOP)
            time.sleep(
                rng.uniform(0.8, 1.6) if fault == "short-pause-mount" else rng.uniform(3.5, 6.5)
            )
            os.kill(pid, signal.SIGCONT)
        record_event(fault, name, start)


def sample_status(deadline):
    with open("logs/status.jsonl", "w") as output:
        while time.monotonic() < deadline - 8:
            time.sleep(6)
            output.write(run_command("piecelog status --json --timeout 3s", check=False).stdout)
    with open("logs/status.jsonl") as samples:
        if not re.search(r'"sealed_bytes": *[1-9]', samples.read()):
            problems.append("no status reports sealed_bytes > 0, so sealing was not tested")


def initialize_cluster(program, *options):
    run_command(
        f"{program} init --dir secrets --log-groups 3 --retention 2s --history-size 0 --lease-timeout 20s --replacement-timeout 10s "
        + " ".join([*options, *map(describe_node, log_nodes + storage_nodes)])
    )


def start_cluster():
    initialize_cluster("piecelog", "--seal-after 2s")
    for hall in HALLS:
        with open("secrets/client.toml") as source, open(f"secrets/{hall}.toml", "w") as output:
            output.write(f'site = "{hall}"\n{source.read()}')
    for name in log_nodes + storage_nodes:
        start_node(name, *["--new-cluster"] * (name == "log0"))


def migrate_cluster(rng):
    """Records 30 s of the previous release, kills it during writes, and interrupts the migration of its disks."""
    checkout = os.environ["PREVIOUS_RELEASE"]
    program = f"{checkout}/target/debug/piecelog"
    shutil.copytree(f"{checkout}/bindings/python/piecelog", "previous/piecelog")
    shutil.copy(
        f"{checkout}/target/debug/libpiecelog_python.so", "previous/piecelog/_native.abi3.so"
    )
    initialize_cluster(program)
    for name in log_nodes + storage_nodes:
        start_node(name, program=program)
    assert wait_until(lambda: is_healthy(program), 30), "the previous release is not healthy"
    wait_for_client(start_client("previous-setup"), 20)
    hot_clients = [start_client("previous-hot") for _ in range(2)]
    quiet_client = start_client("previous-quiet")
    time.sleep(25)
    # These two nodes lack the last writes when they migrate.
    for name in (rng.choice(log_nodes), rng.choice(storage_nodes)):
        kill_node(name)
    time.sleep(5)
    open("stop-previous-quiet", "w").close()
    wait_for_client(quiet_client, 30)
    start = time.monotonic()
    for name in list(nodes):
        kill_node(name)
    kill_clients(hot_clients)
    for name in log_nodes + storage_nodes:
        for _ in range(rng.randrange(4)):
            start_node(name)
            time.sleep(rng.uniform(0.02, 0.4))
            kill_node(name)
        start_node(name)
    run_command("piecelog settings --seal-after 2s")
    record_event("migration", log_nodes + storage_nodes, start)


run_command(
    "ip link set lo up && for bridge in majority isolated offline; do ip link add name $bridge mtu 9000 type bridge && ip link set dev $bridge up; done"
    " && ip link set dev majority address 02:00:00:00:00:01 && ip addr add 10.77.0.1/24 dev majority"
)
for name in log_nodes + storage_nodes + MOUNTS + ["minority"]:
    add_host(name)
if HAS_MIGRATION:
    migrate_cluster(random.Random(SEED + 3000))
else:
    start_cluster()
assert wait_until(is_healthy, 30), "the cluster did not become healthy within 30 s"
wait_for_client(start_client("setup"), 20)
if HAS_MIGRATION:
    start_client("migrated")
for name in MOUNTS:
    start_process(
        f"mount-{name}",
        ["piecelog", "mount", f"{WORK_DIRECTORY}/{name}"] + ["--write-back"] * (name != "plain"),
        name,
    )
    assert wait_until(lambda: os.path.ismount(name), 15), f"{name} is not mounted"  # noqa: B023
for role in ("hot", "hot", "minority", "quiet", "ranks", "python", *MOUNTS, "mpi"):
    start_client(role)
for role in ["changes", "tags", "quotas"] + ["probe"] * HAS_SITES:
    start_client(role)
run_command(" ".join(build_sync_command("sync-archive")))
for name in SYNC_ROUTES:
    start_sync(name)
clients[0] = (
    "bench forecast",
    start_process(
        "bench",
        f"piecelog bench forecast --rate 150 --duration {int(DURATION) - 4}s --clients 16 --processes 1 --files 2 --file-size 32MiB"
        f" --scan-rate 8MiB --dashboard-rate 1 --read-back-duration 1s --seed {SEED}".split(),
    ),
)
deadline = time.monotonic() + DURATION
time.sleep(2)
with ThreadPoolExecutor() as pool:
    for future in [
        pool.submit(
            inject_site_faults if HAS_SITES else inject_node_faults, random.Random(SEED), deadline
        ),
        pool.submit(inject_sync_faults, random.Random(SEED + 2000), deadline),
        pool.submit(inject_client_faults, random.Random(SEED + 1000), deadline),
        pool.submit(sample_status, deadline),
    ]:
        future.result()
time.sleep(max(1, deadline - time.monotonic()))
open("stop", "w").close()
deadline = time.monotonic() + 25
for index in list(clients):
    wait_for_client(index, deadline - time.monotonic())
for name in SYNC_ROUTES:
    kill_sync(name)
    result = run_command(" ".join(build_sync_command(name)), check=False)
    if result.returncode:
        problems.append(f"the last pass of {name} failed: {result.stderr[-1000:]}")
for name in MOUNTS:
    if run_command(f"umount {name}", check=False).returncode:
        problems.append(f"umount {name} failed")
for name in list(nodes):
    kill_node(name)
for name in log_nodes + storage_nodes:
    start_node(name)
wait_for_client(start_client("final"), 20)
if not wait_until(is_healthy, 20):
    problems.append(
        "the cluster is not healthy 20 s after the last restart:\n"
        + run_command("piecelog status --brief", check=False).stdout
    )
elif not wait_until(
    lambda: run_command("piecelog fsck >logs/fsck.log 2>&1", check=False).returncode == 0, 8
):
    problems.append("fsck fails: " + open("logs/fsck.log").read()[-1000:])  # noqa: SIM115
problems += run_command("grep -H panicked logs/*.log | head", check=False).stdout.splitlines()
print(
    "Processes, verified bench forecast, health and fsck:",
    "FAIL\n  " + "\n  ".join(problems) if problems else "pass",
    flush=True,
)
os._exit(bool(problems))
