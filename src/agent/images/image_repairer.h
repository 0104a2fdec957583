#pragma once

#include "agent/images/off_rack_copy.h"
#include "agent/local_guests.h"
#include "dedup/service.h"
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
                dedup::Service& dedup, const LocalGuests& local_guests,
                std::function<void()> on_copied_across)
      : vault_(vault),
        member_(member),
        ledger_(ledger),
        dedup_(dedup),
        guests_(local_guests),
        on_copied_across_(std::move(on_copied_across)) {}

  void mark_unverified(const proto::Image& image) { unverified_.insert(id_of(image)); }
  // Decides which replicas need repair(). With `verify_all`, all of them do.
  void take_assignments(const proto::HostAssignments& assignments, bool verify_all);
  const std::vector<proto::Image>& held() const { return held_; }  // as the ledger says
  bool has_work() const;
  // Whether a copy from another rack may be storing frames in that log.
  bool is_copying_into(vault::LogId log) const;
  Time worked_at() const { return worked_at_; }  // when a repair last got further than any before

  // Tries each of those replicas, the missing ones first, and then throws if one is still not
  // whole. Copies from other racks go on in the background, and call `on_copied_across` when they
  // end. The cap can make them take minutes, and a rebuild from a neighbour must not wait for that.
  Task<> repair(const proto::HostAssignments& assignments);

 private:
  using ImageId = std::pair<vault::LogId, uint64_t>;  // and the manifest
  static ImageId id_of(const proto::Image& image) { return {image.log(), image.manifest()}; }

  bool was_written_here(const proto::Image& image) const;
  bool is_alive_here(const proto::GuestRecord& record) const;
  bool is_in_other_rack(const proto::Image& image) const;
  Task<> repair_each(std::vector<proto::GuestRecord> records,
                     const proto::HostAssignments& assignments);
  Task<> copy_across(std::vector<proto::GuestRecord> records, proto::HostAssignments assignments);
  Task<std::shared_ptr<OffRackCopy>> join_drain_of(const proto::GuestRecord& record);
  Task<> repair_one(const proto::GuestRecord& record, const proto::HostAssignments& assignments);

  vault::Vault& vault_;
  rack::Member& member_;
  ledger::FencedLedgerClient& ledger_;
  dedup::Service& dedup_;
  const LocalGuests& guests_;
  const std::function<void()> on_copied_across_;
  std::vector<proto::Image> held_;
  std::set<ImageId> unverified_;
  std::set<ImageId> far_;      // of those, the ones that only another rack has
  std::set<ImageId> copying_;  // by copy_across()
  std::set<ImageId> doubted_;  // of those: the disk may have lost some of what has been copied
  std::map<ImageId, uint32_t> off_rack_pages_;  // fetched for those, and not yet reported
  std::map<ImageId, size_t> most_reads_;        // of any try at one of those
  std::map<ImageId, Time> unreadable_since_;
  Time worked_at_;
};

}  // namespace gangway::agent
