// A machine's disk is a real directory. What was synced is remembered beside it.
#pragma once

#include "sim/world.h"

namespace gangway::sim {

// What a file in a data directory would hold after a loss of power.
std::string synced_content(const Path& file);
uint64_t used_bytes(const Machine& machine);

void write_back_now_and_then();  // as a kernel does, unasked
void drop_unsynced_writes(const Machine& machine);
void wipe_disk(Machine& machine);
void flip_stored_bits(Machine& machine, int count);
void remember_disk(const Machine& machine);
void put_back_old_disk(Machine& machine);  // as it was last remembered

}  // namespace gangway::sim
