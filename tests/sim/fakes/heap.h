#pragma once

namespace gangway::sim {

// From here on, the same allocations get the same addresses in every run. Tables that are hashed or
// ordered by address would otherwise keep a seed from replaying.
void start_repeatable_heap();

}  // namespace gangway::sim
