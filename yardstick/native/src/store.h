#pragma once

#include "conflict_log.h"
#include "intent_table.h"
#include "lsm_tree.h"
#include "row_cache.h"
#include "snapshot_registry.h"

// The components that all transactions share.
struct Store {
  Store(const std::string& directory_path, size_t memtable_bytes)
      : tree(directory_path, memtable_bytes),
        cache(tree),
        conflicts(tree.get_recovered_sequence()),
        snapshots(tree.get_recovered_sequence()) {}

  LsmTree tree;
  RowCache cache;
  IntentTable intents;
  ConflictLog conflicts;
  SnapshotRegistry snapshots;
};
