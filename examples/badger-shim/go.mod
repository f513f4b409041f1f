module badger-shim

go 1.19

require (
	github.com/dgraph-io/badger/v2 v2.2007.2
	isofarm v0.0.0
)

replace isofarm => ../../shims/go
