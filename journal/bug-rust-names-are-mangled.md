# rust-names-are-mangled: Titles showed the escapes of Rust's symbols

- **Found by** a model tester, in the title of a race in a trait method.
- **Symptom.** The function was `_$LT$a..Db$u20$as$u20$a..Engine$GT$::commit`. Methods of generic types and closures had such escapes too.
- **Cause.** `llvm-addr2line` and the reader of symbol tables demangle Rust's legacy symbols as C++ names, and leave the escapes. GNU's `addr2line` decodes them, so one race also had two names on two machines.
- **Fix.** A name with Rust's hash has its escapes decoded. For the four kinds of symbol in a program of rustc 1.95, the names now equal those from GNU's program.
- **Cost.** Such a function has another name than in stored groups, so its race gets a new cause once. The same-bug experiment matches it with a muted group, as after a change of compiler options.
- **Test.** `FunctionNamesTest`.
