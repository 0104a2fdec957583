#pragma once

#include <deque>
#include <set>

#include "base/async.h"
#include "base/file.h"
#include "base/pool.h"
#include "vault/frame.h"

namespace gangway::vault {

// What the logs of one vault have asked of its disk. Loop only.
struct DiskActivity {
  uint64_t bytes_written = 0;
  std::multiset<Time> under_way;  // when each unfinished write or sync began

  Duration delay() const { return under_way.empty() ? Duration() : now() - *under_way.begin(); }
};

// One file of frames. A log and its mirrors hold the same frames at the same offsets, though each
// may lack some. Loop only.
class Log : public std::enable_shared_from_this<Log> {
 public:
  struct Write {
    Extent extent;
    Frame frame;
    uint64_t number;  // of the call to put()
  };

  // Another host that has this log while it grows: a mirror, or its writer.
  struct Peer {
    virtual ~Peer() = default;
    virtual bool is_connected() const = 0;
    virtual const std::string& host() const = 0;
    virtual Task<Buffer> fetch(const Log& log, Extent extent) = 0;
  };

  Log(Path path, std::string gang, LogId id, std::shared_ptr<DiskActivity> activity)
      : path_(std::move(path)), gang_(std::move(gang)), activity_(std::move(activity)), key_{id} {}

  const std::string& gang() const { return gang_; }
  LogId id() const { return key_.log; }
  const LogKey& key() const { return key_; }
  void set_key(const std::string& secret);  // it is never written to the disk

  // Queues a frame for the disk. If the disk refuses it, it stays in memory and is tried again;
  // meanwhile wait_for_capacity() and sync() throw the reason.
  void put(Extent extent, Frame frame);
  // Waits while much is queued, and that much more.
  Task<> wait_for_capacity(uint64_t extra_bytes = 0);
  Task<> flushed();  // waits until all that has been put is written, but not for a sync
  const std::deque<Write>& queue() const { return queue_; }
  void check_writable() const;  // throws as wait_for_capacity() does
  bool is_disk_full() const;    // the disk has no space for frames that are still queued
  Task<> sync();                // all that has been put
  // Syncs only these frames. It succeeds even while the disk refuses others.
  Task<> sync(const std::set<Extent>& frames);
  bool has_capacity() const;
  bool was_put(Extent extent) const { return put_.contains(extent); }  // by this process
  uint64_t frames_put() const { return frames_put_; }                  // likewise
  Time written_at() const { return written_at_; }  // when the disk last took some

  // As put(), for a frame from another host, which must not be able to overwrite good data. If an
  // undamaged frame is already at this extent, that frame is kept. Returns false if another frame
  // overlaps the extent.
  Task<bool> put_if_vacant(Extent extent, Frame frame);

  // All three throw Error::kCorrupt. The last needs no key, and leaves the check to the caller.
  Task<Frame> read(Extent extent);
  Task<Frame::Contents> unpack(Extent extent, Priority priority);
  Task<Buffer> read_unchecked(Extent extent);
  // Searches the whole file, and shows each frame to `visit`, in no certain order.
  Task<> list(std::function<void(Extent, const Frame::Label&)> visit);

  // While a log grows, a new image may use any of its frames. So until the log is closed, its peers
  // repair every frame that is damaged here, even one that no image uses yet.
  void add_peer(const std::shared_ptr<Peer>& peer);
  bool is_peer(const std::string& host) const;
  std::vector<Extent> shared_with_peers() const;  // none once they have all hung up
  Task<> repair_from_peers(Extent extent);        // throws Error::kCorrupt, and gives that frame up

  // These two free space. They work on a full disk too, since neither waits for the frames that the
  // disk has refused. A crash can leave their work unfinished, but does no other harm.
  Task<> keep_only(std::set<Extent> needed);
  Task<> remove();

 private:
  Task<> open(bool create);
  Task<std::optional<Error>> use_disk(std::function<void()> work);
  Task<> sync_written();
  bool is_write_due() const;
  Task<> write_queue();
  Task<std::optional<Error>> write_some();
  const Frame* find_queued(Extent extent) const;
  Task<> open_to_read();
  Buffer read_now(Extent extent) const;
  void write(std::span<const Write> writes);  // which lie end to end
  void punch_all_but(const std::set<Extent>& needed) const;
  std::vector<std::shared_ptr<Peer>> open_peers() const;
  Task<> list_occupied();
  std::optional<Extent> occupant_of(Extent extent) const;

  const Path path_;
  const std::string gang_;
  const std::shared_ptr<DiskActivity> activity_;
  LogKey key_;
  std::string secret_;
  Semaphore opening_;
  Semaphore changing_;  // held while the file is written, trimmed or removed
  File file_;
  uint64_t allocated_ = 0;  // the writing thread's

  std::deque<Write> queue_;
  size_t queued_bytes_ = 0;
  uint64_t frames_put_ = 0;
  uint64_t frames_awaited_ = 0;
  Time written_at_;
  CondVar write_due_;
  bool writing_ = false;  // write_queue() is running
  std::optional<Error> failure_;
  bool has_synced_ = false;  // so its directory has it for good
  bool broken_ = false;      // for good: removed, or a sync has failed
  CondVar progress_;

  std::vector<std::weak_ptr<Peer>> peers_;
  std::set<Extent> put_;  // by this process, and not reclaimed

  Semaphore vacating_;
  std::set<Extent> occupied_;  // wherever a sound frame may lie
  bool is_listed_ = false;     // occupied_ has the frames that an earlier process left
};

}  // namespace gangway::vault
