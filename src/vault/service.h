#pragma once

#include "vault/image.h"

namespace gangway::vault {

// Told of each frame that this host mirrors, before its writer is.
using FrameListener = std::function<Task<>(std::shared_ptr<Log>, Extent, Frame::Label)>;

// Answers the calls of proto/vault.proto, for as long as the loop runs.
void serve(Vault& vault, rack::Member& member, FrameListener listener);

}  // namespace gangway::vault
