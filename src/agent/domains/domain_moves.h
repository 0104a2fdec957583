// What a domain's move needs of its hosts, beyond the move of any guest (agent/moves.h).
//
//   source                                         destination
//   prepare_to_leave: describes the domain
//   the move is opened
//   fence_source: move file                        prepare_to_arrive: it has no such domain
//                                                  libvirt's Prepare
//                                                  fence_destination: move file, definition
//   check_unchanged, in the pause                  the handover
//   settle                                         settle
#pragma once

#include "agent/domains/settler.h"
#include "agent/nova/claims.h"

namespace gangway::agent {

// Tells the ledger that the source has asked this host to begin, and returns the move's record.
// Throws Error::kDenied unless that move is open, from that source to here.
Task<proto::GuestRecord> confirm_arrival(ledger::FencedLedgerClient& ledger, std::string guest,
                                         MoveId move, std::string source);

// Loop only. The caller holds the guest's lock.
class DomainMoves {
 public:
  explicit DomainMoves(DomainParts& parts) : parts_(parts) {}

  struct Leaving {
    Inventory::Claim claim;
    Inventory::Description found;           // under the order's name
    std::shared_ptr<NovaClaims::Use> nova;  // null unless Nova manages it
  };
  Task<Leaving> prepare_to_leave(proto::MoveOrder order, bool is_shut_off = false);
  // Returns why the domain must stay, or an empty text. It throws if another attempt may succeed.
  Task<std::string> fence_source(const proto::MoveOrder& order, const Leaving& leaving,
                                 InstanceId instance);
  // Throws if the destination's definition is out of date.
  Task<> check_unchanged(const Leaving& leaving);

  // As DomainHost::check_needs(), for the need that depends on this host's room.
  std::string why_unmet(std::string_view need) const;
  // `record` has the move.
  Task<Inventory::Claim> prepare_to_arrive(const proto::GuestRecord& record);
  Task<proto::MoveFile> file_from(const proto::GuestRecord& record);  // it asks the store
  // Returns what DomainHost::define_arrival() does.
  Task<std::function<void()>> fence_destination(proto::MoveFile file);
  Task<> remove_placeholder(std::string uuid);  // of an arrival that has failed
  // For a daemon that starts. The last may have died between Prepare and the move file.
  Task<> end_unfenced_arrival(std::shared_ptr<guest::LocalGuest> adopted);
  // Puts back the definitions that arrivals have displaced, if a crash or an error has left that
  // undone. It needs no lock, and never returns.
  Task<> keep_restoring_displaced();

  // For a domain that is shut off: see agent/definition_moves.h.
  Task<proto::GuestDefinition> describe_shut_off(std::string uuid);
  Task<proto::DomainFiles> read_files(std::string uuid);
  // As check_unchanged(), but it stays unchanged for as long as the lock lasts.
  Task<guest::DomainHost::DefinitionLock> lock_unchanged(const Leaving& leaving);
  void keep_until_settled(const std::string& uuid, guest::DomainHost::DefinitionLock lock) {
    parts_.locks[uuid] = std::move(lock);
  }
  // Their copy takes long. Throws if one of them could no longer move.
  Task<> check_same_local_files(const Leaving& leaving);
  Task<> fence(proto::MoveFile file);  // writes it
  Task<> define_shut_off(proto::MoveFile file, proto::DomainFiles files);
  // Throws if somebody has undefined it here since.
  Task<> check_still_defined(const proto::GuestRecord& record);

  // Ends this host's part in that guest's moves of which it has a file, as far as the ledger
  // allows. Returns false if one waits for its other end. Throws Error::kCorrupt if one waits for
  // an administrator.
  Task<bool> settle_files(std::string guest);
  // The same for its other moves, once that has returned true.
  Task<bool> settle_others(std::string guest, const proto::HostAssignments& assignments);
  std::set<std::string> fenced_guests() const;
  bool has_file_of(uint64_t move) const;
  std::set<std::string> stopped_guests() const;  // those with no instance, unless libvirt runs them

 private:
  Task<Inventory::Claim> claim_unfenced(std::string guest, std::string uuid);
  Task<> check_size_of_next_boot(const proto::MoveFile& file);
  Task<> end_move_without_file(proto::GuestRecord record);

  DomainParts& parts_;
  const ledger::Self& self_ = parts_.ledger.self();
};

}  // namespace gangway::agent
