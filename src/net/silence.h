#pragma once

#include <string_view>

namespace gangway::net {

// How a connection's reason for closing begins, if its peer has not been heard.
constexpr std::string_view kWasSilent = "it was silent for ";

// The longest that any connection waits for a silent peer, in failure timeouts. It outlasts eight
// losses of one packet.
constexpr int kPatientTimeoutFactor = 30;

// For how many failure timeouts a move waits for a host that is not heard at all. By default that
// is 30 s of silence, and the time that TCP and the leaders need to find each other afterwards.
constexpr int kOutwaitedTimeouts = 18;

}  // namespace gangway::net
