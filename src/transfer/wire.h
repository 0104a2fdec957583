// The compact forms of proto/move.proto. What reads them throws Error::kInvalid.
#pragma once

#include "dedup/verified_pages.h"
#include "net/router.h"
#include "proto/move.pb.h"

namespace gangway::transfer {

using dedup::IndexList;
using Runs = google::protobuf::RepeatedField<uint32_t>;
constexpr size_t kMaxPagesInOffer = 1024;
constexpr size_t kMaxZerosInOffer = 4096;
constexpr size_t kMaxOpenOffers = 64;
constexpr size_t kMaxHeldOffers = 256;  // beside those: 1 GiB of pages. See proto::OffersHeld
constexpr size_t kCheckBytes = 12;

// This host's end of the move whose connection a call came on. Throws Error::kDenied.
template <typename End>
std::shared_ptr<End> move_of(const net::Call& call) {
  std::shared_ptr<End> end = call.connection->state<std::weak_ptr<End>>().lock();
  if (!end) throw Error(Error::kDenied, "no move is using this connection");
  return end;
}

// The state of a connection whose offers belong to no move.
using OfferTaker = std::function<Task<proto::Accepted>(const proto::Offer&)>;

void write_runs(std::span<const PageNumber> ascending, Runs& runs);
std::vector<PageNumber> read_runs(const Runs& runs, size_t pages_in_guest, size_t max);

std::string write_bitmap(const IndexList& which);
IndexList read_bitmap(std::string_view bitmap, size_t size);

std::string write_fingerprints(std::span<const page::Fingerprint> fingerprints,
                               size_t fingerprint_bytes);
std::vector<page::Fingerprint> read_fingerprints(std::string_view bytes, size_t fingerprint_bytes,
                                                 size_t count,
                                                 const page::Fingerprinter& fingerprinter);

// The elements at these indexes.
template <typename List>
auto select(const List& all, const IndexList& which) {
  std::vector<std::ranges::range_value_t<List>> chosen;
  chosen.reserve(which.size());
  for (const uint32_t i : which) chosen.push_back(all[i]);
  return chosen;
}

// The pages whose indexes are not in `except`, which is ascending.
std::vector<PageNumber> all_but(std::span<const PageNumber> pages, const IndexList& except);

}  // namespace gangway::transfer
