# 0055: A portable wheel, and containers

**Problem.** The wheel was tagged `linux_x86_64` and needed glibc 2.34. The Dockerfile had never been built.

**The wheel.** The usual way is to build in a manylinux container, which needs a container engine and that image. Linking with Zig needs
one package from PyPI, so `make wheel` does that. The wheel has 10 MB, and `auditwheel` finds no symbol newer than glibc 2.17. The
test of the install links the same way. In a container with Python and no compiler, the wheel ran the demo, the README and the first steps.

**The Compose file** gives the nodes fixed IP addresses. With the services' names, workers on the host could not reach the nodes, and in an earlier
trial under Podman lookups had hung for 30 to 50 s after a restart. The price is a subnet that may be taken, and that `podman-compose` 1.0.3 cannot read the file.

A container's own `/dev/shm` does not outlast a restart, so the marks go to a folder in the host's. Mounting the host's whole
`/dev/shm` would need no preparation, but would open other programs' memory to the nodes.

**The trial** ran on Podman 4.3.1 with `podman-compose` 1.6.0, in a network namespace. The three base images were stand-ins made with `debootstrap`. One
worker pushed ones to 2,000 rows, and checked their exact values after each push.

| fault | |
|---|---|
| each container restarted, and then each killed | The worker got no error, and the cluster was healthy again within seconds. |
| one stopped, and a second killed and started meanwhile | The shards served again without the first. |
| the same, with the second's mark erased | They refused until the first was back, as they must. |
| all taken down and up, on disk and in memory | Nothing was lost. |

**Guessed wrong.** I took `stop_grace_period` for a setting of the container. `podman-compose` leaves that at 10 s.
