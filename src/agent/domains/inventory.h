#pragma once

#include <ranges>

#include "agent/domains/libvirt.h"
#include "agent/domains/move_files.h"
#include "agent/local_guests.h"

namespace gangway::agent {

// Follows this host's libvirt: it lists the domains, and keeps a LocalGuest for each active one. It
// never asks the ledger, and changes no domain. It looks after each of libvirt's events, and now
// and then without one. It lives as long as the loop runs. Loop only.
class Inventory {
 public:
  using Motion = guest::DomainHost::Motion;
  using Description = guest::DomainHost::Description;

  Inventory(Libvirt& libvirt, const MoveFiles& files, LocalGuests& guests)
      : libvirt_(libvirt), files_(files), guests_(guests) {}

  // Never returns. `publish` is told the digest after each look.
  Task<> run(std::function<void(uint64_t)> publish);
  void note_changed(const std::string& uuid);  // or all, if that is empty
  enum class Old { kKeep, kReadAgain };        // a description with no sign of a change
  Task<proto::Inventory> look(Old old = Old::kReadAgain);
  // As in Inventory.Fence, for as long as that move has a file.
  void set_doubt(MoveId move, const std::string& text) {
    if (std::exchange(doubts_[move], text) != text) note_changed("");
  }
  std::vector<std::string> uuids() const;  // also those that a move has brought since the last list

  // By libvirt's last list. Nothing if libvirtd has not answered since.
  std::optional<Motion> motion_of(const std::string& uuid) const;

  // A running move has its domain to itself. Nothing is asked about it meanwhile, and its
  // LocalGuest stays.
  using Claim = std::shared_ptr<void>;
  Task<Claim> claim(std::string uuid);
  // For a move's source, which has the claim. Afterwards the domain has a LocalGuest with its
  // present memory, and the result has its name and digest. Throws if it does not run here.
  Task<Description> describe_to_leave(std::string uuid);
  Task<Description> describe_shut_off(std::string uuid);  // or it throws Error::kNotFound

  // For a host with Nova: its names there, and what it changes in each description.
  proto::Inventory::Nova nova;
  std::function<void(proto::GuestDefinition&)> amend;

 private:
  struct Entry {
    guest::DomainHost::Listed listed;
    std::optional<proto::GuestDefinition> definition;  // if it is active, and has been described
    guest::DomainHost::Stamp stamp;                    // from just before that
    proto::BootDisks boot_disks;
    Time next_reading = Time::min();
    std::string last_error;
  };

  Task<> list();
  Task<> measure_pools();
  Task<> read(std::string uuid);
  Task<std::optional<Description>> describe(std::string uuid);
  Task<> track(proto::GuestDefinition definition);
  Task<> forget_if_ended(std::string uuid);
  proto::Inventory current() const;

  Libvirt& libvirt_;
  const MoveFiles& files_;
  LocalGuests& guests_;
  std::function<void(uint64_t)> publish_ = [](uint64_t) {};
  std::map<std::string, Entry> entries_;  // these three are by UUID
  std::set<std::string> claimed_;
  std::set<std::string> reading_;
  CondVar changed_;  // those two, or the next
  bool is_look_wanted_ = false;
  PagePools pools_;                      // as in proto::Inventory
  std::map<std::string, Time> seen_at_;  // by UUID: the last sign of each domain, for a while
  std::map<MoveId, std::string> doubts_;
  std::set<MoveId> never_ran_;  // the arrivals that have a move file, and in which no guest has run
  std::set<MoveId> may_start_;  // those that libvirt starts in spite of it
  std::set<MoveId> lack_disks_;  // those whose copies of local disks are torn
  Semaphore listing_;
  Semaphore describing_{2};  // a domain whose storage hangs must leave some calls for the moves
  Time silent_since_ = Time::max();
};

}  // namespace gangway::agent
