// Turns the pages of one pull into the bytes that cross the core, and back. Any thread.
//
// The codec is not trusted: every page that it rebuilds is hashed, and dropped unless it has the
// fingerprint that was offered.
#pragma once

#include "page/compression.h"
#include "page/delta.h"
#include "page/similarity/encoder.h"
#include "transfer/page_sink.h"
#include "transfer/page_source.h"
#include "transfer/wire.h"

namespace gangway::transfer {

// One offer, as its destination has read it.
struct OfferRequest {
  uint64_t id = 0;
  page::Fingerprinter fingerprinter;
  std::vector<page::Fingerprint> fingerprints;
  std::vector<PageNumber> pages;  // one for each fingerprint
  Priority priority = Priority::kNormal;
  bool repeated = false;                 // under new fingerprints, because the old ones collided
  std::string ticket;                    // for fetches of these fingerprints
  std::vector<page::Proof> proofs = {};  // one for each fingerprint, or none
  bool allows_large_pull = false;
  bool in_pause = false;
};

struct PulledSize {
  size_t wire_bytes = 0;
  bool is_similar = false;
  size_t plain_bytes = 0;  // if so: what plain compression leaves of them
};

// Pages as they came from the source.
struct PulledPages {
  dedup::VerifiedPages pages;
  PulledSize size;
};

// Destination: asks for some of an offer's pages, with block signatures of what they replace.
net::WithPayload<proto::Pull> encode_pull(const PageSink& sink, const OfferRequest& offer,
                                          const IndexList& which, bool allow_deltas,
                                          const page::BlockHasher& hasher);

// How whole pages are compressed: against bases if there is an encoder, or else with `effort`.
struct Compression {
  page::Effort effort = page::Effort::kCore;
  page::SimilarityEncoder* encoder = nullptr;
  page::SimilarityEncoder::Level level = {};
};

struct EncodedPull {
  net::WithPayload<proto::Pulled> reply;
  std::vector<page::SimilarityEncoder::Candidate> candidates;  // one for each whole page, or none
  size_t own_in_cache = 0;                                     // as in SimilarityEncoder::Encoded
};

// Source: copies the pages, and packs those that are still what was offered, each whole or as a
// delta. `offered` lists the offer's pages; those in `no_delta`, ascending, go whole.
EncodedPull encode_pages(const PageSource& source, std::span<const PageNumber> offered,
                         const proto::Pull& pull, Bytes signatures, const IndexList& no_delta,
                         const Compression& compression, const page::BlockHasher& hasher);

// Destination: throws Error::kInvalid unless the reply fits the pull and agrees with itself.
void validate_reply(const page::HashedMemory& sink, const OfferRequest& offer,
                    const IndexList& asked, const net::WithPayload<proto::Pulled>& reply);

// The bases that a reply names in other guests, in its order.
struct SharedBase {
  Buffer page;
  page::Digest digest;
};
using SharedBases = std::vector<SharedBase>;

struct DecodedPull {
  std::vector<PulledPages> parts;
  IndexList lacking_bases;  // not decoded, because one of their bases is missing or wrong
};

// Destination: validates the reply, rebuilds and hashes its pages, and drops any that is not what
// was offered. `shared_bases` is absent if one of them could not be found. The pages may lie in
// `room`.
DecodedPull decode_pages(const page::HashedMemory& sink, const OfferRequest& offer,
                         const IndexList& asked, const net::WithPayload<proto::Pulled>& reply,
                         const std::optional<SharedBases>& shared_bases, const Buffer& room = {});

}  // namespace gangway::transfer
