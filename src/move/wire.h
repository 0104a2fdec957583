// The compact forms of proto/move.proto. What reads them throws Error::kInvalid.
#pragma once

#include "dedup/pages.h"
#include "net/router.h"
#include "proto/move.pb.h"

namespace gangway::move {

using Runs = google::protobuf::RepeatedField<uint32_t>;
constexpr size_t kMostPagesInOffer = 1024;
constexpr size_t kMostZerosInOffer = 4096;
constexpr size_t kCheckBytes = 12;

// This host's end of the move whose connection a call came on. Throws Error::kDenied.
template <typename End>
std::shared_ptr<End> move_of(const net::Call& call) {
  const auto* session = std::any_cast<std::weak_ptr<End>>(&call.connection->session);
  std::shared_ptr<End> end = session != nullptr ? session->lock() : nullptr;
  if (!end) throw Error(Error::kDenied, "no move is using this connection");
  return end;
}

void write_runs(std::span<const PageNumber> ascending, Runs& runs);
std::vector<PageNumber> read_runs(const Runs& runs, size_t pages_in_guest, size_t most);

std::string write_bitmap(const dedup::Which& which);
dedup::Which read_bitmap(std::string_view bitmap, size_t size);

std::string write_names(std::span<const page::Name> names, size_t name_bytes);
std::vector<page::Name> read_names(std::string_view bytes, size_t name_bytes, size_t count,
                                   const page::Namer& namer);

// The pages whose indexes are not in `except`, which is ascending.
std::vector<PageNumber> all_but(std::span<const PageNumber> pages, const dedup::Which& except);

}  // namespace gangway::move
