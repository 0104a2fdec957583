// Keeps the room for catching up (catch_up.h) within the racks' caps. That room follows the size of
// the database, but only up to a size that the coordinator publishes in the store. Loop only.
#pragma once

#include "etcd/client.h"

namespace gangway::etcd {

// That size in bytes, as decimal text. It is absent if no control host stands in a rack.
inline constexpr char kRoomLimitKey[] = "~/room-limit";

// The largest database whose catch_up_room() is at most `room`, or 0.
uint64_t largest_database_within(uint64_t room);

// The size that the room is to follow now. It is 0, for the least room, if the limit cannot be
// read. It does not throw.
Task<uint64_t> size_for_room(Client& etcd);
// The same, but empty if a majority says that no control host stands in a rack.
Task<std::optional<uint64_t>> size_for_relay(Client& etcd);

}  // namespace gangway::etcd
