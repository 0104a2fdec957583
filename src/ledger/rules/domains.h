// What the ledger knows of libvirt's domains, apart from their moves (domain_moves.h). Pure
// functions.
#pragma once

#include "base/units.h"
#include "ledger/rules/guests.h"

namespace gangway::ledger {

// Of a domain's GuestDefinition, which names each of its files up to three times.
inline constexpr size_t kMaxDefinitionBytes = 24 * kKiB;
inline constexpr size_t kMaxSavedBytes = 32 * kKiB;  // of a proto::SavedDomain

// Only as libvirt prints it. libvirt reads other forms too, and hosts compare UUIDs as text.
bool is_uuid(std::string_view text);

// Throws Error::kInvalid unless a host's description of an active domain is well formed.
void check_domain(const proto::GuestDefinition& guest);

// The guest's name if the domain's own name is taken or is not plain.
std::string unique_name(const proto::LibvirtDomain& domain);
std::string guest_name(const proto::LibvirtDomain& domain);  // unless that is taken
bool answers_to(const proto::GuestDefinition& guest, std::string_view name);  // a domain has both

// The key of a domain's proto::SavedDomain. No watch covers it.
std::string saved_domain_key(const proto::LibvirtDomain& domain);
// That key without the UUID. Up to protocol 7 it was the whole key, so two domains could share it.
std::string saved_domain_key(std::string_view name);

// Whether it is one of Nova's instances, on a host whose nova-compute hands migrations to Gangway.
constexpr char kNova[] = "OpenStack Nova";  // as LibvirtDomain.manager
constexpr char kDriverNeed[] = "driver";    // its destination needs the same
bool has_driver(const proto::GuestDefinition& guest);

// Why no drain may move this guest, whatever the destination. Empty if one may.
std::string why_it_must_stay(const proto::GuestDefinition& guest);

// Whether it is the test domain of `gangway doctor --trial`, which is its own tenant.
constexpr std::string_view kTrialPrefix = "gangway-trial-";
inline bool is_trial(const proto::GuestDefinition& guest) {
  return guest.has_libvirt() && guest.name().starts_with(kTrialPrefix) &&
         guest.tenant() == guest.name();
}

// What its local files take on its host. A destination may have some of them already.
uint64_t local_bytes_of(const proto::GuestDefinition& guest);

// Whether a need is for a CPU. Those are costly to answer, so a domain may have only one.
bool is_cpu(const std::string& need);

// What a host is asked before a domain is sent to it. These are the domain's needs, in which
// "alone MARK *" stands for one "alone MARK write PATH" for each need "write PATH".
std::vector<std::string> needs_to_ask(const proto::LibvirtDomain& domain);

}  // namespace gangway::ledger
