// The compact forms of proto/move.proto. What reads them throws Error::kInvalid.
#pragma once

#include "dedup/verified_pages.h"
#include "net/router.h"
#include "proto/move.pb.h"

namespace gangway::transfer {

using dedup::IndexList;
using dedup::select;
using Runs = google::protobuf::RepeatedField<uint32_t>;
constexpr size_t kUsualPagesInOffer = 1024;  // and the most in one pull or fetch
constexpr size_t kMaxPagesInOffer = 4 * kUsualPagesInOffer;
constexpr size_t kMaxZerosInOffer = 4096;
constexpr size_t kMaxOpenOffers = 64;
constexpr size_t kMaxHeldOffers = 256;  // of the usual size, beside those. See proto::OffersHeld
constexpr size_t kCheckBytes = 12;

// What an offer of that many pages counts for, in a SendWindow and in proto::OffersHeld.
constexpr size_t usual_offers_in(size_t pages) {
  return std::max<size_t>((pages + kUsualPagesInOffer - 1) / kUsualPagesInOffer, 1);
}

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

// The pages whose indexes are not in `except`, which is ascending.
std::vector<PageNumber> all_but(std::span<const PageNumber> pages, const IndexList& except);

}  // namespace gangway::transfer
