// Finds the mappings that hold another process's RAM, and the files behind them. Any thread may
// call. The calls block.
#pragma once

#include "guest/process/dirty_log.h"
#include "guest/process/mappings.h"
#include "guest/process/process.h"

namespace gangway::guest {

// Returns the RAM blocks of a QEMU process, large and small, in the order of their addresses. They
// are its writable mappings that a child would not inherit. It throws Error.
std::vector<Block> find_ram_blocks(const Process& process);
std::vector<procfs::Region> mappings_of(const Process& process, const Block& block);  // likewise

// These two return no file if they fail.
File try_open(const Process& process, std::string_view name);  // in its directory of /proc
File open_mapped(const Process& process, uint64_t begin, uint64_t end);
bool is_on(int64_t file_system, const File& file);

}  // namespace gangway::guest
