# Details of deploying

The corner cases, reasons and measurements that [docs/deploying.md](../docs/deploying.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

A fleet is gateways, workers and the replicas of [the ID table](../docs/id-table.md), which share a secret and a list of members. They may start in any order.
Each replica needs a disk of its own, four times as large as its `--memory` (4 GiB). Every token waits for a sync there, and users' answers lie there, so use an encrypted SSD. No other node keeps anything on disk but a gateway's [usage log](../docs/usage-log.md).
Other pages have [the flags and ports](../docs/settings.md), [keys](../docs/keys.md), [proxies](../docs/proxies.md), [Kubernetes](../docs/kubernetes.md) and [what is protected](../docs/security.md).

## Building

`cargo build --release` makes `target/release/baton`. A build with profile-guided optimization [takes less CPU](../docs/results.md), and is otherwise the same program:

```sh
rustup component add llvm-tools    # or set LLVM_PROFDATA to an llvm-profdata of rustc's own LLVM version
deploy/build-with-profile.sh       # makes target/pgo/baton
```

It builds twice, and in between runs small fleets of the fake model on loopback for about a minute. So the code for TLS, RDMA and vLLM gets no profile, and its speed in that build has not been measured.

## Starting a fleet

One node on each machine, under any service manager:

```sh
mkdir -p /etc/baton && umask 077
head -c 32 /dev/urandom | base64 > /etc/baton/secret    # once, and then copy it to every machine
echo "alice $(head -c 18 /dev/urandom | base64)" > /etc/baton/keys    # likewise, to every gateway

cat > /etc/baton/fleet.toml <<END
etcd = ["http://etcd-0:2379", "http://etcd-1:2379", "http://etcd-2:2379"]
secret-file = "/etc/baton/secret"
api-keys = "/etc/baton/keys"    # one TENANT KEY a line; only gateways read it
listen = "0.0.0.0:7000"
ids = ["ids-0:7000", "ids-1:7000", "ids-2:7000", "ids-3:7000", "ids-4:7000"]
data-dir = "/var/lib/baton"     # only replicas use it
END

baton decode --config /etc/baton/fleet.toml --advertise "$(hostname)"    # or prefill, or gateway
baton ids --config /etc/baton/fleet.toml --ordinal 0                     # on ids-0, and so on
baton ids init --config /etc/baton/fleet.toml                            # once, when all five run
baton ids confirm --config /etc/baton/fleet.toml --none-lost             # once, to spare a new fleet its wait
```

Or many on each machine, with `baton up` to start and restart them. With `--etcd` it starts no replica:

Workers call each other on their `--listen` ports, at the host that they advertise. `/health` does not check that.

Plan for 65% of the gateways' cores. A gateway's `--name` is only a label, so they can be added, replaced and lost freely.
Scale each stage by `baton_stage_workers_needed`, or both by `baton_workers_wanted`.

The admin port's `/health` passes only if the node could be given work. A worker is first ready when a gateway has linked to it and has a partner for it, so start all
roles together. If it takes pages, another worker must also have reached its NIC at the advertised address, and a gateway is ready only once it has such a worker for decode. A model's only worker, if it is elastic, dials that address itself after 5 s. That is enough until a second comes.
With vLLM, a gateway has a test page sent to or from each of a worker's sidecars, and the worker is ready once those have arrived. That is done once after each start of a worker, or of its vLLM. If a firewall closes later, `baton status` and `baton_workers_unhealthy` show it, under load.

## Membership

The list says whom to dial. Gateways judge health from their own links, and no request waits for the list. Without etcd it is a file,
`baton gateway --members FILE`, which is read again when it changes. While its file system hangs, a running gateway keeps the last list, and a new one waits. Each `name` must be that node's `--name`. A file in which two workers have one name is rejected.

With `--etcd`, each node keeps a signed record in `baton/members/`, under a 20 s lease. For TLS, give an `https` URL and `--etcd-ca`, and if need be `--etcd-cert` and `--etcd-key`.
For a login, `--etcd-login FILE` holds `USER:PASSWORD`, of a user with `readwrite` on `baton/`. Nodes speak gRPC to it.
A login costs etcd about 70 ms of CPU, and every node needs a new one when etcd restarts. An etcd that has no logins, as after losing its disk, is used without one.

While etcd is down, gateways keep their last list, and `baton status` names the nodes that cannot use it. **A gateway that starts then is not ready until etcd is back**, so pause a rolling restart. If etcd comes back empty, nodes register again.

A worker whose record has run out still gets work while it answers. If its link then breaks, a gateway dials it for up to an hour. It stops sooner if that worker has drained, has refused every dial for a minute, or has its address listed as another's.

**Two workers cannot share a name.** A worker whose `--name` is in use at another address waits, unready, until that process has gone.

## Drain and upgrades

On SIGTERM a node fails `/health`, stops taking work, and exits when it has nothing left or after `--drain-timeout` (5 minutes).
Give a gateway `--drain-delay`, `--drain-timeout` and 15 s more before SIGKILL. With a [usage log](../docs/usage-log.md), add `--drain-timeout` again, and at least 10 s.
Send SIGTERM to the main process alone, as systemd does with `KillMode=mixed`. A vLLM that gets it too does not wait for its worker's drain. One that a worker started is killed, if need be, 5 s after that worker has exited, or at once if its `baton keep` process is killed.

| | |
|---|---|
| any worker | that has had a prompt of 4,096 tokens or more in the last ten minutes first has its KV cache copied to another, the most recently used pages first. It serves on meanwhile, for at most 30 s or 3/8 of `--drain-timeout`. The copy goes to the newest worker of its zone, so start each new one first |
| prefill | sends the prompts that it has accepted |
| decode | keeps stepping while its streams' pages are copied to other workers (live migration). Clients see a gap of two or three steps. |
| gateway | serves on for `--drain-delay` (5 s), which must outlast your balancer's health check. Meanwhile it sends clients away, with `Connection: close` or [a GOAWAY](../docs/gateway-limits.md). Then it closes idle connections, answers new requests with 503, still takes cancels, and finishes its streams. Any still open or unread at the limit get `unavailable`, and can be resumed elsewhere. Last, it fails `/health/cancels` for 150 ms, gives up its lease, and refuses new connections. Those that were opening have 250 ms to send a request and get its 503 |
| replica | hands the lead to another, if it has it |

**Nodes of one release and the next work together**, in either order, so an upgrade and a rollback need no second fleet. Restart the nodes of each role in turn, and wait for each one's `/health`.
For replicas, go strictly one at a time. [The changelog](../CHANGELOG.md) has the steps from 14b02db1 and earlier, which cannot be mixed with later releases.

`baton up` always restarts a node with its own version of the program, even if a newer one has been installed. So restart `baton up` to upgrade a host.
