// Reads frames of the first format, GWF1, which had checksums and no encryption. Nothing writes
// them any longer, but an image that was committed in them must stay readable. Any thread.
#pragma once

#include "vault/frame.h"

namespace gangway::vault {

bool is_unencrypted_frame(Bytes bytes);  // by its magic number alone
std::optional<Frame::Label> read_unencrypted_label(LogId log, Bytes first_block);
// Nothing if the bytes are not one whole frame of that log.
std::optional<Frame::Opened> open_unencrypted_frame(LogId log, const Buffer& bytes);

}  // namespace gangway::vault
