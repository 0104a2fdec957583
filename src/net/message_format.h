// The framing that proto/net.proto describes, for MessageWriter and MessageReader.
#pragma once

#include <array>

#include "base/bytes.h"
#include "base/units.h"
#include "proto/net.pb.h"

namespace gangway::net {

constexpr size_t kMaxMessageBytes = 32 * kMiB;
using MessageSizes = std::array<uint32_t, 2>;  // of the envelope and the payload, which follow

// The lengths of a chunk that are reserved.
enum Signal : uint32_t { kPing = 0xffff'ffff, kPong = 0xffff'fffe };

struct Message {
  proto::Envelope envelope;
  Buffer payload;
};

}  // namespace gangway::net
