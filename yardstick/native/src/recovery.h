#pragma once

#include "data_directory.h"
#include "table.h"

// Returns tables, newest first, that hold every commit in `directory`. The commits in logs are
// copied to a new table, because a log may have a torn tail, or content that is only in the page
// cache. The caller must then write a manifest, before it serves a request or removes a log.
std::vector<std::shared_ptr<const Table>> recover_tables(DataDirectory& directory);
