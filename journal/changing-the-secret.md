# Changing the secret under load

## The problem

Changing the cluster secret meant starting a second fleet. Accepting two at once looked like a change to the handshake alone. But the secret also keyed the hash of every
tenant's name, and so every request's key, every event id and every cached prefix, as well as the cipher of parked logs and each node's key in etcd.
Two gateways that disagreed on it for one second would give one request two names: a cancel would get 200 while its stream ran on.

## Options

These were weighed by argument. Only the last was built.

1. *Switch the hashes with the secret, and look under both names meanwhile.* Every table of IDs, and the registry's proofs, would have to know of two names. The cache would be emptied.
2. *Keep the hashes of the secret that a process started with.* No new setting, and it would pass a test of the change. It breaks on the first restart afterwards, and silently.
3. *Have gateways learn a key for hashes from each other.* Two that start apart must then agree, which is consensus.
4. *Name the two jobs.* A salt keys the hashes and never changes. Secrets prove membership, and may. A lone secret is its own salt, so existing files work as they did.

Option 2's silent failure shaped the details. A reload that would change the salt is refused, with the line to add. And each secret's key is bound to the salt, so a node that *starts* with
another salt cannot join at all. The price: a stolen secret that was also the salt stays useful for aiming hashes, though no longer for joining.

## Smaller choices

- **The listener tries both.** The secret enters our Noise pattern in the last token of the second message, and `snow` rolls back a failed read. So the listener reads the same answer under each
  secret, and nothing on the wire changed. The operator pays with three steps. A dialler that tried both would need two, but would fill logs with refusals that mean nothing.
- **The NIC watches the file itself.** It is a process of its own. A verb for secrets would have had to pass through the simulator's types and the shared ring, for no gain.
- **Open connections stay.** Dropping those made under the old secret would break every link of a gateway at one moment, and move every stream. A rolling restart does it gently.
- **Files are polled by their text**, once a second. Kubernetes renews a secret by swapping a link to a directory, which a watch on the file does not see.

## The test

`cargo test --test end_to_end the_secret_is_changed` takes a fleet on etcd through the three steps at load 0.7. Old connections would hide a broken handshake, so each step restarts a worker, and
starts a gateway that is still a step behind. At the end, a gateway that has only the new secret cancels a stream that was opened before the first step, and every NIC refuses the old secret.
