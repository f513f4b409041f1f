build/lmdb-shim: shim.c ../../shims/c/isofarm.h
	mkdir -p build
	$(CC) -O2 -g -Wall -Wextra $(CFLAGS) -I../../shims/c -pthread $< -llmdb -o $@
