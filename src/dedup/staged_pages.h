#pragma once

#include <map>

#include "dedup/log_index.h"
#include "dedup/staged_guest.h"
#include "dedup/verified_pages.h"

namespace gangway::dedup {

// The pages that one gang has staged on this host, by fingerprint. They lie in logs of the vault,
// which have no mirror. This is the one place that knows whose they are, what they cost, and
// whether they are still there. See journal/staged-owners.md. Loop only.
class StagedPages {
 public:
  // Some pages, ready for a log.
  struct Frame {
    vault::Frame frame;
    SharedFingerprints fingerprints;
  };
  static std::vector<Frame> pack(const vault::LogKey& key,
                                 std::span<const page::Fingerprint> fingerprints,
                                 const Buffer& pages);  // any thread

  // The log that takes new pages. `make` is called if there is none, or it has been erased.
  std::shared_ptr<vault::Log> open_log(const std::function<std::shared_ptr<vault::Log>()>& make);
  void append(const std::shared_ptr<vault::Log>& log, const Frame& frame);
  // These three are for frames that an earlier daemon wrote.
  void add(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
           SharedFingerprints fingerprints);
  Task<> read_note(std::shared_ptr<vault::Log> log, vault::Extent extent);
  Task<> check_notes();  // last: it finds the guests of which the logs have lost something

  void prefetch(page::Fingerprint fingerprint) const;
  vault::Location find(page::Fingerprint fingerprint) const { return locate(fingerprint).second; }
  void list(size_t shard, proto::ShardContents& into) const;
  // Returns those pages of `which` that are sound, and forgets the others.
  Task<VerifiedPages> read(std::span<const page::Fingerprint> fingerprints, IndexList which,
                           const page::Fingerprinter& fingerprinter, Priority priority);
  // Whether some were found damaged, or were erased to free the disk.
  bool has_lost_some() const { return losses() > 0; }
  uint64_t dropped() const { return dropped_; }  // by sweeps, in pages
  uint64_t memory_bytes() const;

  // A guest is known by its source too, since deltas show a source something of the earlier pages.
  // Under another dedup domain its fingerprints would seem damaged.
  std::shared_ptr<StagedGuest> guest(const proto::StagedOwner& owner, size_t pages);
  std::shared_ptr<const StagedGuest::Layout> find_layout(const proto::StagedOwner& owner,
                                                         size_t pages) const;  // or null
  // Makes a page that is staged here one of that guest's. See StagedGuest::set().
  void assign(StagedGuest& guest, PageNumber page, page::Fingerprint fingerprint,
              page::Fingerprint stored);
  // Names the guest in the log. Call it before the guest's first page goes there.
  void introduce(const std::shared_ptr<vault::Log>& log, StagedGuest& guest);
  Task<> sync(std::shared_ptr<vault::Log> log, StagedGuest& guest);  // its pages and its notes
  uint64_t losses() const;  // it grows whenever some guest's pages may have been lost

  // A page that only a withdrawn guest has is never read again. A sweep must then follow, since
  // all reads wait for it.
  void withdraw(const proto::ReviewStaged& review);
  bool awaits_sweep() const { return withdrawals_ != swept_withdrawals_; }
  Task<proto::StagedOnHost> list_guests();

  // A sweep erases the pages that are no guest's. It throws if the disk fails.
  bool is_worth_a_sweep() const;  // it still indexes a log that has been erased
  Task<> sweep(std::function<std::shared_ptr<vault::Log>()> open);

 private:
  struct IndexedLog {
    explicit IndexedLog(std::shared_ptr<vault::Log> log) : index(std::move(log)) {}

    LogIndex index;
    std::vector<uint16_t> used;           // in a sweep, by frame: a bit for each slot
    std::vector<vault::Extent> unneeded;  // and still on the disk
  };
  using GuestKey = std::tuple<std::string, std::string, std::string, size_t>;

  IndexedLog& indexed(const std::shared_ptr<vault::Log>& log);
  std::pair<vault::Log*, vault::Location> locate(page::Fingerprint fingerprint) const;
  vault::Extent put(const std::shared_ptr<vault::Log>& log, const vault::Frame& frame);
  void write_note(const std::shared_ptr<vault::Log>& log, StagedGuest& guest, size_t part);
  void mark_used(page::Fingerprint fingerprint);
  Task<> unlist_unused();
  Task<> rewrite(LogIndex& index, uint32_t frame, std::shared_ptr<vault::Log> to);
  Task<> discard_unneeded();

  std::deque<IndexedLog> logs_;
  std::map<GuestKey, std::shared_ptr<StagedGuest>> guests_;
  std::vector<StagedGuest::Note> orphaned_notes_;  // they go only after their guests' pages
  std::shared_ptr<vault::Log> open_;
  uint64_t end_ = 0;  // of that
  uint64_t damaged_ = 0;
  uint64_t dropped_ = 0;
  uint64_t withdrawals_ = 0, swept_withdrawals_ = 0;
  bool is_marking_ = false;
  CondVar swept_;
  Semaphore sweeping_;
  std::shared_ptr<const void> reading_ = std::make_shared<bool>();  // each read holds a copy
  Semaphore discarding_;
};

}  // namespace gangway::dedup
