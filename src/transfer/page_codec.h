// Turns the pages of one pull into the bytes that cross the core, and back. Any thread.
//
// The codec is not trusted: every page that it rebuilds is hashed, and dropped unless it has the
// name that was offered.
#pragma once

#include "page/compression.h"
#include "transfer/page_sink.h"
#include "transfer/page_source.h"
#include "transfer/wire.h"

namespace gangway::transfer {

// One offer, as its destination has read it.
struct OfferRequest {
  uint64_t id = 0;
  page::Namer namer;
  std::vector<page::Name> names;
  std::vector<PageNumber> pages;  // one for each name
  Priority priority = Priority::kNormal;
  bool repeated = false;  // under new names, because the old ones collided
};

// Pages as they came from the source.
struct PulledPages {
  dedup::VerifiedPages pages;
  size_t wire_bytes = 0;
};

// Destination: asks for some of an offer's pages, with outlines of what they replace.
net::WithPayload<proto::Pull> encode_pull(const PageSink& sink, const OfferRequest& offer,
                                          const IndexList& which, bool allow_deltas);

// Source: copies the pages, and packs those that are still what was offered, each whole or as a
// delta. `offered` lists the offer's pages; those in `no_delta`, ascending, go whole.
net::WithPayload<proto::Pulled> encode_pages(const PageSource& source,
                                             std::span<const PageNumber> offered,
                                             const proto::Pull& pull, Bytes outlines,
                                             const IndexList& no_delta, page::Effort effort);

// Destination: rebuilds and hashes them, and drops any that is not what was offered.
std::vector<PulledPages> decode_pages(const PageSink& sink, const OfferRequest& offer,
                                      const IndexList& asked,
                                      const net::WithPayload<proto::Pulled>& reply);

}  // namespace gangway::transfer
