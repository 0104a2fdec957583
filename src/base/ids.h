// Ids that must not be confused. Each converts to the integer that messages hold, but no integer
// or other id converts to it by itself.
#pragma once

#include <cstdint>

namespace gangway {

enum MoveId : uint64_t {};
enum InstanceId : uint64_t {};  // one process of a guest

// A move's id also names the instance that it creates at its destination.
constexpr InstanceId instance_made_by(MoveId move) { return static_cast<InstanceId>(move); }
constexpr MoveId move_that_made(InstanceId instance) { return static_cast<MoveId>(instance); }

}  // namespace gangway
