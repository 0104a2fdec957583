#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/ids.h"
#include "dedup/log_index.h"
#include "dedup/memory_index.h"
#include "dedup/page_cache.h"
#include "dedup/resident_memory.h"
#include "dedup/staged_pages.h"
#include "proto/dedup.pb.h"
#include "vault/frame_cache.h"

namespace gangway::dedup {

using TenantId = uint32_t;

// Finds the pages that this host can supply for one gang, by fingerprint. It reads them from a
// guest's memory if it can, which is fast, but the guest may have overwritten them. Otherwise it
// reads them from the page cache, the staged pages or the logs. Loop only.
class LocalPageStore {
 public:
  LocalPageStore(PageCache& page_cache, ResidentIndex* running)  // null if the gang shares nothing
      : running_(running), page_cache_(page_cache), in_memory_(running) {}

  // Registers memory for note_placed(), and returns its id. The id of null is 0.
  ResidentId add_resident(std::shared_ptr<ResidentMemory> memory);
  TenantId id_of_tenant(std::string_view tenant);

  // Adds the pages of a frame of the log that this host is writing. They have also been written to
  // `pages` of `resident`.
  void add_own(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
               const vault::Frame::Label& label, std::span<const page::Hashes> hashes,
               ResidentId resident, std::span<const PageNumber> pages, TenantId tenant);
  // The same for a frame of any other log.
  void add_other(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
                 const vault::Frame::Label& label);
  // The pages of running guests, and of arriving ones that have no image.
  MemoryIndex& in_memory() { return in_memory_; }
  void note_move(MoveId move, ResidentId resident);  // whose pages are added to that
  // Stops supplying what that move has brought, or will. Nothing says whose pages another log has,
  // so it also stops reading each log that `may_hold_its_pages`. It may be repeated.
  void withdraw(MoveId move, std::function<bool(vault::LogId)> may_hold_its_pages);
  bool has_withdrawn_some() const { return has_withdrawn_some_; }
  // Notes that a page of the own log has been put in a guest.
  void note_placed(page::Fingerprint fingerprint, ResidentId resident, PageNumber page);

  // A whole page of the own log. Whoever holds an image gets all of each frame that it uses, so an
  // image may use only the frames of its own tenant.
  struct Stored {
    vault::Location location;  // nowhere, if there is no such page
    uint64_t tag = 0;          // the low half: another page may have the same fingerprint
  };
  Stored find_stored(page::Fingerprint fingerprint, TenantId tenant) const;
  void prefetch(page::Fingerprint fingerprint) const;  // for the next
  bool has_staged_or_in_own_log(page::Fingerprint fingerprint) const;
  bool has_at_hand(page::Fingerprint fingerprint) {
    return has_staged_or_in_own_log(fingerprint) || in_memory_.find_one(fingerprint);
  }
  void prefetch_other_logs(page::Fingerprint fingerprint) const;
  bool has_in_other_log(page::Fingerprint fingerprint) const;
  bool has(page::Fingerprint fingerprint) {
    return has_at_hand(fingerprint) || has_in_other_log(fingerprint);
  }
  void evict(page::Fingerprint fingerprint, TenantId tenant);  // that stored page is lost

  // Returns those pages of `which` that this host really has, and forgets the others. It sets
  // `damaged` if a log could not be read. If the own log has a page with that fingerprint, the
  // result is that very page, and not another with an equal fingerprint.
  Task<std::vector<VerifiedPages>> read(std::span<const page::Fingerprint> fingerprints,
                                        IndexList which, const page::Fingerprinter& fingerprinter,
                                        Priority priority, bool& damaged);

  void list(size_t shard, proto::ShardContents& into);
  StagedPages& staged() { return staged_; }
  CoreTransferLog& core_transfers() { return core_transfers_; }

 private:
  struct Own {
    ResidentPage ref;
    uint64_t tag = 0;  // the low half, to check that the resident page is still the stored one
  };
  struct Reading;
  using Locations = std::vector<vault::Location>;

  std::optional<LogIndex::Entry> own_entry(page::Fingerprint fingerprint) const;
  std::shared_ptr<ResidentMemory> memory_of(ResidentId id) const;  // null if it is gone
  Own* find_own(page::Fingerprint fingerprint);
  std::pair<LogIndex*, vault::Location> find_in_logs(page::Fingerprint fingerprint,
                                                     vault::Location cached);
  Task<> read_resident(Reading& reading, IndexList which, std::vector<ResidentPage> places);
  Task<> read_staged(Reading& reading, IndexList which);
  // `stored` is null for the page cache.
  Task<> read_stored(Reading& reading, LogIndex* stored, IndexList which, Locations locations);

  Residents residents_;
  ResidentIndex* const running_;
  PageCache& page_cache_;
  MemoryIndex in_memory_;  // but for the pages that came with the own log
  std::optional<LogIndex> own_log_;
  std::vector<std::vector<Own>> own_;  // by its frames and their slots
  std::vector<TenantId> tenant_of_frame_;
  std::map<std::string, TenantId, std::less<>> tenants_;
  // The pages whose place in `own_log_` another tenant's equal page has taken.
  absl::flat_hash_map<std::pair<page::Fingerprint, TenantId>, LogIndex::Entry> displaced_;
  std::deque<LogIndex> other_logs_;
  std::multimap<MoveId, ResidentId> residents_of_moves_;
  std::map<MoveId, std::function<bool(vault::LogId)>> withdrawn_;
  bool has_withdrawn_some_ = false;
  StagedPages staged_;
  CoreTransferLog core_transfers_;
  vault::FrameCache cache_;
};

}  // namespace gangway::dedup
