module shim

go 1.19

require isofarm v0.0.0

replace isofarm => ../shims/go
