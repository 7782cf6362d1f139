# Calling zstd through JNI

## Problem

On a 32-core Intel machine, the defaults fell up to 33 s behind at 600,000 events/s with a third of the cores idle. A zstd frame took 7.8 µs to decode
instead of 2.6. Either `-XX:UseAVX=2` or `-Djdk.util.jar.enableMultiRelease=false` avoided it, and an application that embeds the client has neither flag.

## Cause

On Java 22 and later, zstd-jni 1.6.0-1 passes arrays to zstd in *critical* foreign calls, which skip the transition to native code. That has two effects.

**The vector registers stay dirty.** The transition runs `vzeroupper`. Compiled code clears a new object with wide stores and does not run it, so zstd's SSE
instructions can meet dirty upper halves, for which Intel processors pay on each instruction. A C function that returns `XGETBV(1)` shows the state at the
entry. These are the shares of 1,000,000 compiled calls with dirty registers, on JDK 25.0.3 and an AMD EPYC with AVX-512:

| Before the call | Critical call | The same with `-XX:UseAVX=2` | Ordinary foreign call | JNI |
| --- | --- | --- | --- | --- |
| `new long[7]` | 86% | 0% | 0% | 0% |
| `new byte[n]` | 91% | 81% | 0% | 0% |
| `arraycopy`, `copyOf`, `fill` or `mismatch` | 0% | 0% | 0% | 0% |

The first guess, array copies, was wrong. The flag removes only one of the two sources, so it was no fix.

**No safepoint can begin during the call**, so every collection waits for the page that tiering is compressing, with all other threads stopped.
Beside one thread that compresses 1 MiB pages, two runs each:

| Binding | Median time of a safepoint | 90th percentile |
| --- | --- | --- |
| 1.6.0-1, critical calls | 3.8 and 6.3 ms | 8.2 and 12.8 ms |
| 1.5.7-9, JNI | 0.32 and 0.29 ms | 0.36 ms |

## Decision

The project uses zstd-jni 1.5.7-9, which has only JNI. It decodes a telemetry value in the same 1.9 µs on the busy test machine, and its dictionaries are as good.
An application that forces 1.6 on its class path gets the critical calls back, for values that have no [template](templates.md).

Servers also load LWJGL's JNI binding, for [the functions that take sequences](transcoding.md).

**Not measured:** the slowdown itself, before or after. The AMD processors that were available have no such penalty, so the evidence is the register state above,
and the one Intel run that selected JNI with the second flag and did not fall behind.
