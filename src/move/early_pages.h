#pragma once

#include <absl/container/btree_map.h>

#include <shared_mutex>

#include "dedup/resident_memory.h"
#include "guest/local_guest.h"
#include "vault/arena.h"

namespace gangway::move {

// Keeps the pages that arrive while libvirt starts a domain's QEMU, and then passes them on to it.
// That start takes over half a second, in which the uplink would be idle. For other moves it stands
// for the guest's memory from then on. Loop only, except where it says otherwise.
class EarlyPages : public dedup::ResidentMemory, public std::enable_shared_from_this<EarlyPages> {
 public:
  EarlyPages(size_t pages, std::string isolated_tenant)
      : isolated_tenant_(std::move(isolated_tenant)), table_(std::in_place, pages) {}

  // Optional, before any page comes: as vault::Arena::use().
  void keep_in(std::shared_ptr<const File> file) { arena_.load()->use(std::move(file), {}); }

  // As PageSink's. Any thread. It returns false if the caller must write them to the guest instead.
  bool keep(std::span<const PageNumber> pages, Bytes bytes, std::span<const page::Hashes> hashes);
  const page::DigestTable& table() const { return *table_; }  // complete until has_passed_on()

  // keep() returns false from this call on. `memory` is that guest's.
  Task<> pass_on(std::shared_ptr<guest::LocalGuest> to, std::shared_ptr<ResidentMemory> memory);
  bool has_passed_on() const { return has_passed_on_; }  // any thread
  void close();                                          // when its move has ended

  std::string_view isolated_tenant() const override { return isolated_tenant_; }
  Task<> visit_hashes(Visitor visit) override;
  std::shared_ptr<const void> pin() const override;
  void read(std::span<const PageNumber> pages, MutableBytes into) const override;

 private:
  struct Kept {
    vault::Arena::Piece content;
    page::Hashes hashes;
  };

  // The pages are divided by their places, so that threads seldom wait for each other.
  struct Shard {
    mutable std::shared_mutex mutex;
    absl::btree_map<PageNumber, Kept> kept;
  };
  static constexpr size_t kShards = 64;

  // Calls visit(shard, begin, end) for each stretch of `pages` that lies in one shard.
  static void visit_shards(std::span<const PageNumber> pages, const auto& visit);
  static bool pass_some_on(Shard& shard, guest::LocalGuest& to);  // returns whether any are left

  const std::string isolated_tenant_;
  std::optional<page::DigestTable> table_;  // until close()
  // What was pinned before there was a guest must keep that guest readable too.
  std::shared_ptr<std::shared_ptr<const void>> early_pin_ =
      std::make_shared<std::shared_ptr<const void>>();
  std::atomic<bool> has_passed_on_ = false;
  std::array<Shard, kShards> shards_;
  // Until pass_on().
  std::atomic<std::shared_ptr<vault::Arena>> arena_ = std::make_shared<vault::Arena>();
  std::shared_ptr<ResidentMemory> memory_;
  std::atomic<bool> has_memory_ = false;  // other threads may then read memory_
};

}  // namespace gangway::move
