// A pull of more pages than a frame holds. Its reply is several frames, each packed by itself, and
// has neither deltas nor bases. Each message and each change of thread costs about as much as 20
// pages do, so a fast transfer pulls up to kUsualPagesInOffer at once. Any thread.
#pragma once

#include "transfer/page_codec.h"

namespace gangway::transfer {

// The calling thread's own, which is likely to be in its core's cache. It is for one step of a job.
const Buffer& room_for_a_frame();

// Source: as encode_pages().
EncodedPull encode_in_frames(const PageSource& source, std::span<const PageNumber> offered,
                             const IndexList& wanted, page::Effort effort);

// Destination: a reply of its own for each frame of any reply. Throws Error::kInvalid.
std::vector<net::WithPayload<proto::Pulled>> split_into_frames(
    net::WithPayload<proto::Pulled> reply, size_t pages_offered);

}  // namespace gangway::transfer
