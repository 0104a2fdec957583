#pragma once

#include "rack/member.h"
#include "replication/keys_and_peers.h"

namespace gangway::replication {

// Is called for each frame that this host mirrors, before the frame's writer gets its reply.
using FrameListener = std::function<Task<>(std::shared_ptr<Log>, Extent, Frame::Label)>;

// Answers the calls of proto/vault.proto, for as long as the loop runs.
void serve(Vault& vault, rack::Member& member, FrameListener listener);

}  // namespace gangway::replication
