#pragma once

#include "agent/local_guests.h"
#include "ledger/client/fenced_client.h"
#include "rack/member.h"
#include "vault/vault.h"

namespace gangway::agent {

// Returns the hosts that may have frames of an image: first its holders, then the hosts that have
// been told to make a replica.
std::vector<proto::HostRecord> holders_of(const proto::Image& image,
                                          const proto::HostAssignments& assignments);

// Makes this host's replicas of images whole, from the other holders, and tells the ledger which it
// has and which it has lost. It reads only replicas that are missing or unverified. Loop only.
class ImageRepairer {
 public:
  ImageRepairer(vault::Vault& vault, rack::Member& member, ledger::FencedLedgerClient& ledger,
                const LocalGuests& local_guests)
      : vault_(vault), member_(member), ledger_(ledger), guests_(local_guests) {}

  void mark_unverified(const proto::Image& image) { unverified_.insert(id_of(image)); }
  // Decides which replicas need repair(). With `verify_all`, all of them do.
  void take_assignments(const proto::HostAssignments& assignments, bool verify_all);
  const std::vector<proto::Image>& held() const { return held_; }  // as the ledger says
  bool has_work() const { return !unverified_.empty(); }
  Time worked_at() const { return worked_at_; }  // when a repair last got further than any before

  // Tries each of those replicas, and then throws if one is still not whole.
  Task<> repair(const proto::HostAssignments& assignments);

 private:
  using ImageId = std::pair<vault::LogId, uint64_t>;  // and the manifest
  static ImageId id_of(const proto::Image& image) { return {image.log(), image.manifest()}; }

  bool was_written_here(const proto::Image& image) const;
  bool is_alive_here(const proto::GuestRecord& record) const;
  Task<> repair_one(const proto::GuestRecord& record, const proto::HostAssignments& assignments);

  vault::Vault& vault_;
  rack::Member& member_;
  ledger::FencedLedgerClient& ledger_;
  const LocalGuests& guests_;
  std::vector<proto::Image> held_;
  std::set<ImageId> unverified_;
  std::map<ImageId, uint32_t> off_rack_pages_;  // fetched for those, and not yet reported
  std::map<ImageId, size_t> most_reads_;        // of any try at one of those
  std::map<ImageId, Time> unreadable_since_;
  Time worked_at_;
};

}  // namespace gangway::agent
