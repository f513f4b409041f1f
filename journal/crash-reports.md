# Reports that the target prints

## Problem

Badger with a planted data race, built with Go's race detector, logged three reports and passed. Two different panics were one group with one
case, because a crash's signature was its exit code. And the report summarized a crash by the last log line, which was often unrelated.

## Reading the output

| option | result |
| --- | --- |
| search the log's tail after a failure | not built: the tail has 32 KiB, and Go's list of goroutines or ordinary logging pushes the report out |
| set `halt_on_error`, so that every report is an exit | not built: a wrapper can override it, and one frequent report would end every run early and hide all other bugs |
| **scan each line as it arrives, and let the run continue** | chosen |

The thread that drains the pipe can lag behind the reply of the statement that caused the report. It therefore blocks on a single byte and reads the
rest under the log's lock, and the executor waits until the pipe's content at that moment has been scanned. Sanitizers print each report once for each
process, so a reused instance would make every later replay pass. The pool discards an instance that has a report.

Only sanitizers' reports are failures by themselves. Correct servers log Java exceptions that they handle, and a Rust panic can end just one task, so
those only explain an exit that follows within a few lines and is not a signal such as SIGSEGV.

## What identifies a crash

| option | result |
| --- | --- |
| the top three frames, as ClusterFuzz uses | not built: one panic in `Txn.Get` would have a group for each handler that calls it |
| the top frame alone | not built: all failures of one assertion helper, and two assertions in one function, would share a group |
| **the masked message and the top function of the target's own, with the callers of helpers such as `assertTrue`** | chosen |

The next caller is part of the signature and of the variant, so a second bug behind the same function still gets a case, and a muting's replay on the
muted build tells the two apart. Error replies keep numbers that look like codes; in a panic that would have kept `Exception: 512`, so every number is
masked. The first pattern for UBSan also matched Go's `panic serving 127.0.0.1:1: runtime error:`, which a correct server may log; it now needs the name
of a C or C++ source file.

Cases of earlier formats have only the exit code. They count as reproduced by a crash with that exit code and any report, and the reproduction carries
the new signature.

## Found by an independent test

That source file was a false pass: an index past the end of a `std::array` is reported in `/usr/include/c++/12/array`, which has no extension, and the
run exited 0. A name without an extension now counts if it has a line and a column, which Go's logs lack. Accepting every `: runtime error: ` that a
stack frame follows was rejected, because the open report would swallow Go's `panic: runtime error:`.

Lines were cut at 4 KiB before the secrets were masked, so a secret across that offset left its prefix in the case's log. A line now keeps 12 KiB
more until it has been masked.

## Limits

A process that dies without printing has no frames. A value without digits or quotes in a message is not masked, and splits its group. One memory
error can show as several of AddressSanitizer's kinds. Output that the target redirects to its own file is not read.
