// The pages of one pull, as they cross the core. Any thread.
#pragma once

#include "dedup/gathering.h"
#include "move/wire.h"
#include "page/compression.h"

namespace gangway::move {

// Where in its guest's memory a move begins. Similar guests have their shared pages in the same
// places, so moves that began at one place would wait for the same pages, and leave the uplink
// idle.
inline size_t first_stretch(uint64_t move, const guest::Copy& copy) {
  return move % copy.stretches();
}

// Destination: asks for some of an errand's pages, with outlines of what they replace.
net::WithPayload<proto::Pull> request_pages(const dedup::Errand& errand, const dedup::Which& which,
                                            bool allow_deltas);

// Source: copies the pages, and packs those that are still what was offered, each whole or as a
// delta. `offered` lists the offer's pages; those in `no_delta`, ascending, go whole.
net::WithPayload<proto::Pulled> pack_pages(guest::Copy& copy, std::span<const PageNumber> offered,
                                           const proto::Pull& pull, Bytes outlines,
                                           const dedup::Which& no_delta, page::Effort effort);

// Destination: rebuilds and hashes them, and drops any that is not what was offered.
std::vector<dedup::Crossed> unpack_pages(const dedup::Errand& errand, const dedup::Which& asked,
                                         const net::WithPayload<proto::Pulled>& reply);

}  // namespace gangway::move
