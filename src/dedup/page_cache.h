#pragma once

#include "dedup/cache_holder.h"
#include "dedup/cache_labels.h"
#include "replication/writer.h"

namespace gangway::dedup {

// The memory that all page caches of one host share. Loop only.
struct CacheBudget {
  uint64_t own_bytes = 0;                 // which guests never get
  std::function<uint64_t()> spare_bytes;  // what guests may have on this host, and do not
  // With it, the caches lie in files, which outlast the daemon. Without it they count as the
  // daemon's own memory, and so must borrow none.
  CacheHolder* holder = nullptr;
  uint64_t held_bytes = 0;
  uint64_t idle_bytes = 0;       // which spilled frames have left, and new ones will take
  std::optional<Error> failure;  // of the latest try to spill
  CondVar freed;

  uint64_t limit() const { return own_bytes + (spare_bytes ? spare_bytes() : 0); }
  void add(int64_t held, int64_t idle);
};

// Keeps the pages that crossed the core to this host and are in no image, until their gang ends. So
// they need not cross again after their guests have overwritten them. See docs/vault.md. Loop only.
//
// Frames stay in memory, as they arrived. When memory will run short, the oldest *spill* into a log
// of the vault, which is neither synced nor mirrored. A cordoned host may soon be switched off, so
// it spills all of them, and gives that log a mirror.
class PageCache : public std::enable_shared_from_this<PageCache> {
 public:
  struct Entry {
    vault::Frame::Label label;
    vault::Arena::Piece packed;
    size_t plain_size = 0;
    bool compress_to_spill = false;  // it came in a form that cannot be read alone
  };

  // `make_writer` is called for the first frame. The budget must outlive the loop.
  PageCache(CacheBudget& budget, std::string gang,
            std::function<std::shared_ptr<replication::Writer>()> make_writer)
      : budget_(budget), gang_(std::move(gang)), make_writer_(std::move(make_writer)) {}
  // Optional, before any frame is added. It takes over the frames that an earlier daemon had in
  // memory, and shows each to `recovered`. They may have to spill, so it first calls
  // `unlock_vault`. If it throws, the cache works on, but may lack them, and will not outlast this
  // daemon.
  using Recovered = std::function<Task<>(vault::Extent, const vault::Frame::Label&)>;
  Task<> open(std::function<Task<>()> unlock_vault, Recovered recovered);
  void stop();  // and frees the memory

  // A guest is about to take that much of the host's memory. `planned` includes it.
  void note_arrival(uint64_t memory_bytes, const proto::Intake& planned);

  vault::Arena::Piece copy_in(Bytes packed) { return arena_.copy(packed); }  // any thread
  // The extent only names the frame in this cache. A patch's base must have such an extent too.
  vault::Extent add(Entry entry);
  Task<vault::Frame::Contents> unpack(vault::Extent frame, Priority priority);  // as Log::unpack()

  bool has_room() const { return budget_.held_bytes <= budget_.limit(); }
  Task<> wait_for_room();  // throws if there is none, and the disk takes nothing

  const replication::Writer* writer() const { return writer_.get(); }  // null while it is empty
  bool has_spilled_all() const { return in_memory_.empty(); }

 private:
  Task<> take_over(std::function<Task<>()> unlock_vault, Recovered recovered);
  void stop_labelling();
  void update_labels(const std::function<void()>& update);
  vault::Extent keep(Entry entry);
  void account(int64_t bytes);
  Task<> give_back_idle_memory();
  bool should_spill() const;
  Task<> spill_when_due();
  Task<> spill_oldest();
  vault::Frame frame_of(const Entry& entry) const;

  CacheBudget& budget_;
  const std::string gang_;
  const std::function<std::shared_ptr<replication::Writer>()> make_writer_;
  std::shared_ptr<replication::Writer> writer_;
  CacheFiles files_;
  std::optional<CacheLabels> labels_;  // while it has files, and they list every frame
  vault::Arena arena_;
  std::vector<vault::Extent>
      spilled_;  // where the first frames lie in the log; nowhere, if that is an earlier daemon's
  std::deque<Entry> in_memory_;  // the others
  uint64_t held_bytes_ = 0;
  uint64_t idle_bytes_ = 0;  // as the budget knows them
  Time added_at_;
  proto::Intake planned_;
  proto::Intake arrived_;
  uint64_t added_bytes_ = 0;
  CondVar spill_due_;
  bool stopped_ = false;
};

}  // namespace gangway::dedup
