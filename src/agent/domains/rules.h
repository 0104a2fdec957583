// What a host does with a libvirt domain, given the ledger's record. Pure functions.
//
// Others start, stop, pause and move domains too. So, unlike Gangway's own guests, a domain that
// the record does not name is ended only if Gangway itself has put the guest somewhere else.
#pragma once

#include "guest/domain_host.h"
#include "ledger/rules/handover.h"
#include "proto/domains.pb.h"

namespace gangway::agent {

struct DomainInstance {
  InstanceId id;
  bool alive = true;
  bool held = false;  // as in Vmm::is_held()
  bool managed = false;
  bool arrived = false;     // a move has brought it, by this host's own note
  bool has_stayed = false;  // its record was deleted, and its last move never handed it over
  bool runs = false;        // libvirt is asked only if it has stayed
};

enum class InstanceFate {
  kLeave,
  kKeepPaused,  // it has been handed over, and the move is not committed yet
  kForget,      // it is no longer Gangway's guest; libvirt keeps it as it is
  kRelease,     // the same, once Gangway's pause of it has ended
  kDestroy,     // its definition is then judged like any other
  kUnmanaged,   // it is paused for a move that the record knows nothing of
};

// In both functions, a null `record` or `note` means that there is none.
InstanceFate fate_of_instance(const DomainInstance& instance, const proto::GuestRecord* record,
                              const proto::DomainNote* note, const ledger::Self& self);

enum class DefinitionFate {
  kWait,       // it stays guarded
  kKeep,       // the same, and it is the only definition of a guest that runs elsewhere
  kRelease,    // it is none of Gangway's business any more
  kAutostart,  // the same, and libvirt would have started it but for the guard
  kDisarm,     // the same, but the domain may run elsewhere, so it loses its autostart
  kUndefine,   // Gangway runs the guest elsewhere
};

// A definition of which this daemon has no instance.
struct IdleDefinition {
  bool active = false;          // by libvirt's word
  bool is_leftover = false;     // by the ledger's: see proto::Leftover
  bool is_redefined = false;    // the ledger is not known to have had this very definition
  bool exists = true;           // a transient domain leaves none
  bool has_lost_track = false;  // the ledger has: see ledger::id_of_lost_track()
};

DefinitionFate fate_of_definition(const IdleDefinition& definition, const proto::DomainNote& note,
                                  const proto::GuestRecord* record, const ledger::Self& self);

// Whether this host's definition is at least as new as the saved one: the guest has run nowhere
// else since the note was written.
bool has_newest_definition(const proto::DomainNote* note, const proto::GuestRecord& record);

// Whether this host was booting the saved definition when it wrote the note, and the guest has run
// nowhere since.
bool was_booting(const proto::DomainNote& note, const proto::GuestRecord& record);

// `is_guarded`: as DomainHost::install_guard() makes it.
proto::ChangeGuest take_up_request(const std::string& name, const ledger::Self& self,
                                   guest::DomainHost::Description found, bool is_guarded);

// The guest's name if the domain's own name is taken or is not plain.
std::string unique_name(const proto::LibvirtDomain& domain);

}  // namespace gangway::agent
