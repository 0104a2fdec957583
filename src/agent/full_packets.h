#pragma once

#include "rack/member.h"

namespace gangway::agent {

// A daemon that the doctor dials. A control host has neither a name nor a rack.
struct DialledPeer {
  std::string name, rack, address;
};

// Connects to it within the cap, and sends it one packet of the full size. Returns that size if
// such packets are lost although small ones arrive. The way back is tested when the peer's rack
// dials this one. Throws if it cannot connect, or has no grant by the deadline. Loop only.
Task<std::optional<size_t>> find_lost_packet_size(rack::Member& member, DialledPeer peer,
                                                  Time deadline);

}  // namespace gangway::agent
