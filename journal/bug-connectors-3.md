# The exported script died on Python 3.8

**Found by** an independent model tester.

**Symptom.** It raised a `TypeError` before `main`, and exit code 1 means a reproduction.

**Cause.** A type alias evaluated `dict[bytes, bytes]`, and no test used the oldest supported Python.

**Fix.** The alias uses `typing.Dict`. CI installs Python 3.8 from conda-forge.

**Test.** All of `PythonScriptTest` now runs on Python 3.8.

**Cost.** CI installs a second Python.
