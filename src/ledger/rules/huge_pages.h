#pragma once

#include "base/page_pools.h"
#include "proto/ledger.pb.h"

namespace gangway::ledger {

// The part of a guest's memory that is in huge pages, by its needs `huge` (libvirt/checks/needs.h).
PagePools huge_pages_of(const proto::GuestDefinition& guest);

}  // namespace gangway::ledger
