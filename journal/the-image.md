# The image is still unbuilt

We tried to build `deploy/Dockerfile` with Debian's `buildah` 1.28 and `crun`, on a base made with `mmdebstrap` in place of the published ones. The base was made and imported, but `crun` would start
no container on that machine: `cgroups in hybrid mode not supported`. We stopped there.

What could be checked without a container was: the build stage's one command, `cargo build --release --locked`, works on a copy of the tree with no `.git`, and `BATON_BUILD` then names the build.
