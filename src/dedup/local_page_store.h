#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "dedup/log_index.h"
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
  explicit LocalPageStore(PageCache* page_cache = nullptr) : page_cache_(page_cache) {}

  // Adds the pages of a guest that runs here. Call it before any other method.
  Task<> add_pages_of(std::shared_ptr<ResidentMemory> memory, page::Fingerprinter fingerprinter);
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
  // The same for pages of a guest that has no image. They may be a frame of the page cache.
  void add_arrived(std::span<const page::Fingerprint> fingerprints, ResidentId resident,
                   std::span<const PageNumber> pages, std::optional<vault::Extent> cached);
  // Notes that a page of the own log has been put in a guest.
  void note_placed(page::Fingerprint fingerprint, ResidentId resident, PageNumber page);

  struct Found {
    bool is_fast = false;  // it is in memory, staged, or in the own log
  };
  // A whole page of the own log. Whoever holds an image gets all of each frame that it uses, so an
  // image may use only the frames of its own tenant.
  struct Stored {
    vault::Location location;  // nowhere, if there is no such page
    uint64_t tag = 0;          // the low half: another page may have the same fingerprint
  };
  Stored find_stored(page::Fingerprint fingerprint, TenantId tenant) const;
  void prefetch(page::Fingerprint fingerprint) const;  // for find()
  Found find(page::Fingerprint fingerprint);
  void prefetch_other_logs(page::Fingerprint fingerprint) const;
  bool has_in_other_log(page::Fingerprint fingerprint) const;
  bool has(page::Fingerprint fingerprint) {
    return find(fingerprint).is_fast || has_in_other_log(fingerprint);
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
  struct ResidentPageRef {
    uint32_t resident = 0;  // from 1
    PageNumber page = 0;
  };
  struct Own {
    ResidentPageRef ref;
    uint64_t tag = 0;  // the low half, to check that the resident page is still the stored one
  };
  struct InMemory {
    ResidentPageRef ref;
    vault::Location cached;
  };
  struct Reading;
  using Locations = std::vector<vault::Location>;

  std::optional<LogIndex::Entry> own_entry(page::Fingerprint fingerprint) const;
  Own* find_own(page::Fingerprint fingerprint);
  ResidentPageRef* find_resident(page::Fingerprint fingerprint);
  std::pair<LogIndex*, vault::Location> find_in_logs(page::Fingerprint fingerprint);
  Task<> read_resident(Reading& reading, IndexList which);
  Task<> read_staged(Reading& reading, IndexList which);
  // `stored` is null for the page cache.
  Task<> read_stored(Reading& reading, LogIndex* stored, IndexList which, Locations locations);

  Residents residents_;
  PageCache* const page_cache_;
  ByFingerprint<InMemory> resident_pages_;  // but for those that came with the own log
  bool has_resident_pages_ = false;
  std::optional<LogIndex> own_log_;
  std::vector<std::vector<Own>> own_;  // by its frames and their slots
  std::vector<TenantId> tenant_of_frame_;
  std::map<std::string, TenantId, std::less<>> tenants_;
  // The pages whose place in `own_log_` another tenant's equal page has taken.
  absl::flat_hash_map<std::pair<page::Fingerprint, TenantId>, LogIndex::Entry> displaced_;
  std::deque<LogIndex> other_logs_;
  StagedPages staged_;
  CoreTransferLog core_transfers_;
  vault::FrameCache cache_;
};

}  // namespace gangway::dedup
