// Reads what a SimilarityEncoder wrote. Nothing here trusts its input. Any thread.
#pragma once

#include "page/digest.h"
#include "proto/similarity.pb.h"

namespace gangway::page {

constexpr size_t kMaxOwnBasesPerPage = 2;
constexpr size_t kMaxSharedBasesPerPage = 1;

// Throws Error::kInvalid unless the layout's numbers agree with each other and with these. Call it
// before reading the bases that the layout lists.
void validate(const proto::SimilarPages& layout, size_t pages, size_t payload_bytes,
              size_t pages_in_guest);

// What SimilarPages.bases_check must be for bases with these digests.
std::string check_of_bases(std::span<const Digest> digests);

// Rebuilds the pages of a valid layout. `bases` holds its own bases, and then its shared ones. If
// one of those is wrong then so are some pages. Throws Error::kCorrupt.
Buffer decode_similar(const proto::SimilarPages& layout, size_t pages, Bytes payload, Bytes bases);

}  // namespace gangway::page
