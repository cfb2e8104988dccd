# 1602: What TLS costs a worker

**Problem.** Once rows [moved in place](../decisions/1600-one-layout-for-a-step.md), TLS added about 80 ms to a step of 110. In a profile, 47 ms were AES-GCM on 240 MB, with VAES,
and 18 ms were copies inside rustls. It also made four writes and eight reads for each shard's 240 KB.

**Choice.** A caller now encrypts up to 512 KiB for one write, and reads through its thread's shared buffer, which stays in the cache.
A step with 26 tables went from 184 to 164 ms, in one run of turns on a busy machine. Nodes keep their small buffers, because they count memory for each connection.

On a quiet virtual EPYC (Zen 3) that step now takes 170, 193 and 183 ms with TLS, and took 247, 276 and 294 in 656121a. TLS adds 59 to 74 ms, and added 69 to 102.

**Not done.**

- **Kernel TLS.** The kernel of our machine lacks it: `tcp_available_ulp` names only `mptcp`. It would save the copies but not the AES, and would need a second path for such kernels.
- **Our own records over rustls's keys** would save the same 18 ms, at the price of writing a part of TLS.
- **A cipher library with AVX-512** might halve the AES on newer CPUs. It needs a C build of some minutes, and was not measured.
