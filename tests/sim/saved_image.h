#pragma once

#include <set>

#include "proto/ledger.pb.h"
#include "sim/fakes/guests.h"
#include "vault/frame.h"

namespace gangway::sim {

// Reads an image as docs/vault.md describes it, from what a loss of power would leave.
std::optional<GuestState> saved_image(const Machine& machine, const proto::Image& image,
                                      std::set<vault::Extent>* needed = nullptr);

}  // namespace gangway::sim
