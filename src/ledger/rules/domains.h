// The rules by which libvirt's domains enter and leave the ledger, as pure functions.
//
// A domain has a record only while libvirt runs it, or while Gangway is to start it again. Its UUID
// is what tells it from a namesake. Hosts that the record does not name are not told the UUID.
#pragma once

#include "base/units.h"
#include "ledger/rules/guests.h"

namespace gangway::ledger {

// Of a domain's GuestDefinition, which names each of its files up to three times.
inline constexpr size_t kMaxDefinitionBytes = 24 * kKiB;

// The obstacle of a domain whose record is marked as outdated begins with this.
inline constexpr std::string_view kOutdated = "its host could not publish a change to it: ";
Effect mark_outdated(const proto::GuestRecord& guest, const proto::ChangeGuest::Outdated& request,
                     const RequestContext& in);

void note_run(proto::GuestRecord& guest);  // its instance may run from now on

// The key of a guest's proto::SavedDomain, which no watch covers.
std::string saved_domain_key(std::string_view guest);
// A proto::Leftover's name in Ledger::leftovers.
std::string leftover_name(std::string_view host, uint64_t first_instance);

// A host that was lost before it had a note of a domain knows only its UUID, and would have it
// listed and started again. So an administrator's deletion leaves a proto::Leftover for that host,
// with this in place of the first instance.
uint64_t id_of_deletion(std::string_view uuid);
Effect with_note_of_deletion(Effect deletion, const proto::GuestRecord& guest);

// For a record with an `only_definition` that goes although its domain may still run, such as
// outside the cluster. A proto::Leftover with this id tells that host to keep its guard.
inline uint64_t id_of_lost_track(uint64_t first_instance) { return ~first_instance; }

// `guest` is null if there is no record. Throws like apply().
Effect take_up(const proto::GuestRecord* guest, const proto::ChangeGuest& change,
               const RequestContext& in);

// Removes a domain's record, and aborts its move. It does nothing to any other kind of guest.
Effect give_up_domain(const proto::GuestRecord& guest, const std::string& reason, int64_t unix_ms);

// The owner no longer runs the domain. If another host has said that it does, that one is to take
// it up. If none has yet, one that was migrated is STOPPED. Otherwise as give_up_domain().
Effect leave_owner(const proto::GuestRecord& guest, const proto::ChangeGuest::Report& report,
                   const RequestContext& in);

// Whether no host runs the guest by the ledger's word, or is about to. Whoever runs such a domain
// takes it up.
inline bool is_down(const proto::GuestRecord& guest) {
  return guest.state() == proto::GuestRecord::FAILED ||
         (guest.state() == proto::GuestRecord::STOPPED && !guest.has_uncommitted());
}

// Why no drain may move this guest, whatever the destination. Empty if one may.
std::string why_it_must_stay(const proto::GuestDefinition& guest);
// Likewise, why no other host may boot it once it is lost.
std::string why_it_must_boot_at_home(const proto::GuestDefinition& guest);

// Whether it is the test domain of `gangway doctor --trial`, which is its own tenant.
constexpr std::string_view kTrialPrefix = "gangway-trial-";
inline bool is_trial(const proto::GuestDefinition& guest) {
  return guest.has_libvirt() && guest.name().starts_with(kTrialPrefix) &&
         guest.tenant() == guest.name();
}

// Whether a need is for a CPU. Those are costly to answer, so a domain may have only one.
bool is_cpu(const std::string& need);

// What a host is asked before a domain is sent to it. These are the domain's needs, in which
// "alone MARK *" stands for one "alone MARK write PATH" for each need "write PATH".
std::vector<std::string> needs_to_ask(const proto::LibvirtDomain& domain);

}  // namespace gangway::ledger
