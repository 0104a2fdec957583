#pragma once

#include <deque>
#include <set>

#include "vault/disk.h"
#include "vault/log_file.h"

namespace gangway::vault {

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

  Log(Path path, std::string gang, LogId id, std::shared_ptr<Disk> disk)
      : path_(std::move(path)), gang_(std::move(gang)), disk_(std::move(disk)), key_{id} {}

  const std::string& gang() const { return gang_; }
  LogId id() const { return key_.log; }
  const LogKey& key() const { return key_; }
  void set_key(const std::string& secret);  // it is never written to the disk

  // Queues a frame for the disk. If the disk refuses it, it stays in memory and is tried again;
  // meanwhile wait_for_capacity() and sync() throw the reason. They also throw if the disk hangs,
  // and from a failed sync until what that covered has been written and synced again.
  void put(Extent extent, Frame frame);
  // What is queued now is written before other logs' frames: see Disk::is_recovering().
  void mark_as_recovery() { frames_of_recovery_ = frames_put_; }
  // Waits while much is queued, and that much more. A paused guest asks for more.
  Task<> wait_for_capacity(uint64_t extra_bytes = 0);
  Task<> flushed();  // waits until all that has been put is written, but not for a sync
  const std::deque<Write>& queue() const { return queue_; }
  size_t queued_bytes() const { return queued_bytes_; }
  uint64_t file_bytes() const;                           // without its holes
  void allocate_exactly() { allocates_ahead_ = false; }  // and not up to 64 MiB ahead
  size_t frames_lost() const { return lost_.size(); }
  void check_writable() const;  // throws as wait_for_capacity() does
  bool is_refusing() const { return failure_ || sync_failure_; }  // for one of those reasons
  bool is_removed() const { return removed_; }
  Task<> sync();  // all that has been put
  // Syncs only these frames. It succeeds even while the disk refuses others.
  Task<> sync(const std::set<Extent>& frames);
  // Whether one of them can be read only from memory, or awaits a sync that succeeds.
  bool has_unsynced(const std::set<Extent>& frames) const;
  bool has_capacity() const;
  // By this process, and nothing has been lost since.
  bool was_put(Extent extent) const { return put_.contains(extent) && lost_.empty(); }
  uint64_t frames_put() const { return frames_put_; }  // by this process
  Time written_at() const { return written_at_; }      // when the disk last took some

  // As put(), for a frame from another host, which must not be able to overwrite good data. If an
  // undamaged frame is already at this extent, that frame is kept. Returns false if another frame
  // overlaps the extent.
  Task<bool> put_if_vacant(Extent extent, Frame frame);

  // All three throw Error::kCorrupt if the frame is missing or damaged, and another kind if the
  // disk cannot read it now. The last needs no key, and leaves the check to the caller.
  Task<Frame> read(Extent extent);
  Task<Frame::Contents> unpack(Extent extent, Priority priority);
  Task<Buffer> read_unchecked(Extent extent);
  // As the last, for ascending extents, with one read for those that lie end to end. It does not
  // throw for a frame that is missing or damaged.
  Task<std::vector<Buffer>> read_many(std::vector<Extent> extents, Priority priority);
  // Searches the whole file, and shows each frame to `visit`, in no certain order. It outwaits a
  // disk that hangs, so a caller that cannot wait needs Disk::unless_hung().
  Task<> list(std::function<void(Extent, const Frame::Label&)> visit);

  // Notices if the file has been removed or replaced, as each sync does. Disk::losses then grows.
  Task<> check_file();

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
  Task<> discard(std::vector<Extent> frames);  // that have been synced, while the log still grows

 private:
  using Mode = LogFile::Mode;

  Task<std::shared_ptr<LogFile>> open(Mode mode);
  Task<std::shared_ptr<LogFile>> open_to_read();
  void forget_file();
  Task<> sync_written();
  Task<> sync_now();
  Task<> write_doubted_again();
  bool is_write_due() const;
  bool has_recovery_queued() const;
  bool must_give_way() const;
  Task<> write_queue();
  Task<std::optional<Error>> write_some();
  const Frame* find_queued(Extent extent) const;
  Task<> write(std::span<const LogFile::Piece> pieces);
  std::vector<std::shared_ptr<Peer>> open_peers() const;
  Task<> list_occupied();
  void occupy(Extent extent);
  std::optional<Extent> occupant_of(Extent extent) const;

  const Path path_;
  const std::string gang_;
  const std::shared_ptr<Disk> disk_;
  LogKey key_;
  std::string secret_;
  Semaphore opening_;
  Semaphore changing_;  // held while the file is written, trimmed or removed
  std::shared_ptr<LogFile> file_;

  std::deque<Write> queue_;
  size_t queued_bytes_ = 0;
  uint64_t discarded_bytes_ = 0;
  uint64_t frames_put_ = 0;
  uint64_t frames_awaited_ = 0;
  uint64_t frames_of_recovery_ = 0;
  int pauses_waiting_ = 0;
  Time written_at_;
  size_t write_limit_ = SIZE_MAX;  // in bytes, from how long the last write took
  CondVar write_due_;
  bool writing_ = false;  // write_queue() is running
  std::optional<Error> failure_;
  bool removed_ = false;
  bool allocates_ahead_ = true;
  CondVar progress_;

  Semaphore syncing_;
  uint64_t syncs_begun_ = 0;
  uint64_t last_good_sync_ = 0;
  std::optional<Error> sync_failure_;
  std::set<Extent> unsynced_;  // written since the last sync began
  std::set<Extent> doubted_;   // written before a sync that failed
  std::set<Extent> lost_;      // written, and then found to be gone

  std::vector<std::weak_ptr<Peer>> peers_;
  std::set<Extent> put_;  // by this process, and not reclaimed

  Semaphore vacating_;
  std::set<Extent> occupied_;  // wherever a sound frame may lie
  uint64_t longest_ = 0;       // of those
  bool is_listed_ = false;     // occupied_ has the frames that an earlier process left
};

}  // namespace gangway::vault
