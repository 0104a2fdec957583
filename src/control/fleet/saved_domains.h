#pragma once

// Finds the definitions that moves have saved. Loop only.
//
// Each is stored under its domain's name and UUID. Protocol 7 stored them under unique names, and
// 5 and 6 under plain ones. Two domains may share either, so only the XML says whose those are.

#include "control/fleet/cluster_view.h"
#include "proto/domains.pb.h"

namespace gangway::control {

// Both throw Error::kNotFound if there is none.
Task<proto::SavedDomain> saved_definition_of(ledger::Ledger& ledger, proto::GuestDefinition domain);
// For a name that no known domain has. Throws Error::kConflict if several have had it. A domain
// that a host lists under another name now does not answer to its old one.
Task<proto::SavedDomain> saved_definition_named(ClusterView& cluster, std::string name);

std::string xml_of(const proto::SavedDomain& saved);  // throws Error::kCorrupt

}  // namespace gangway::control
