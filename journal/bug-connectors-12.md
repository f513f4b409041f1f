# The exported C++ test needed C++17

- **Found by:** an independent model tester.
- **Symptom:** It did not compile with `-std=c++11`, which the shim library supports.
- **Cause:** It used `<filesystem>`.
- **Fix:** It uses `TMPDIR` and `nftw`.
- **Test:** `RegressionTestToolchainTest.cppTestCompilesAsCpp11LikeTheShimLibrary`.
- **Cost:** None.
