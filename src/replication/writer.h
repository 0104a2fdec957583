#pragma once

#include <list>

#include "replication/keys_and_peers.h"
#include "replication/mirror_picker.h"

namespace gangway::replication {

// Callbacks for the two levels of a frame's durability. Both are called soon, even if nobody asks
// for a sync.
struct DurabilityCallbacks {
  std::function<void()>
      replicated;                // a mirror has it; or this host's disk, if there can be no mirror
  std::function<void()> synced;  // here and on the mirrors
};

// Appends to a new log of this host's, and streams it to mirrors as it grows. When a mirror is
// lost, cordoned or slow, the next that MirrorPicker finds gets the whole log. New frames do not
// wait behind the older ones, so only a sync waits for all of that. Loop only.
class Writer : public std::enable_shared_from_this<Writer> {
 public:
  static std::shared_ptr<Writer> start(Vault& vault, rack::Member& member, const proto::Gang& gang);
  Writer(Vault& vault, rack::Member& member, const proto::Gang& gang);
  // Starts another log of the same gang, for the page cache. It is never synced, and has no mirror
  // until mirror_if_cordoned() has found this host cordoned.
  std::shared_ptr<Writer> start_unsynced(Vault& vault, proto::Gang gang) const;
  void mirror_if_cordoned();
  bool is_mirrored() const { return !mirrors_.empty(); }
  void stop();

  const std::shared_ptr<Log>& log() const { return log_; }
  const std::string& host() const { return member_.name(); }

  void add_allowance(const proto::Allowance& allowance);  // for the mirrors; throws Error::kInvalid
  Extent append(Frame frame, DurabilityCallbacks callbacks = {});
  // Waits until the disk and the mirrors have nearly caught up. Throws if one of them cannot.
  // Urgent pages, which a paused guest may be waiting for, can use a reserve beyond that.
  Task<> wait_for_capacity(Priority priority);
  bool has_capacity() const;  // for pages that are not urgent
  // Waits while this host or a mirror is busy with a recovery (vault/disk.h), but not for long, so
  // that the drain still gets on. Returns whether it has waited.
  Task<bool> give_way_to_recoveries();
  // This host and the mirrors, once there are enough. Throws if the disk refuses frames.
  Task<std::vector<std::string>> replicas();
  std::vector<std::string> whole_mirrors() const;  // those that have every frame just now
  // Syncs all that has been appended, here and on the mirrors, and returns those hosts.
  Task<std::vector<std::string>> sync();

  // Frames that could not be read back for a new mirror. No image may use them.
  const std::set<Extent>& lost() const { return lost_; }

 private:
  // How far a series of frames has got on its way to a mirror. Each is a frame's index in the log.
  struct Cursor {
    size_t sent = 0;
    size_t received = 0;  // it has all of the series before this one
    std::set<size_t> received_early;
  };

  struct Mirror {
    std::string host;
    net::ConnectionPtr connection;
    size_t joined_at = 0;  // the first frame of the tail; the backlog is all before it
    Cursor backlog;
    Cursor tail;
    size_t allowances = 0;            // how many it is known to have
    bool refused_for_leader = false;  // see proto::PutFrame

    bool is_up() const { return connection && connection->is_open(); }
    bool has_backlog() const { return backlog.received < joined_at; }
    bool is_caught_up() const { return is_up() && !has_backlog(); }
  };

  // Counts the frames, from the first, that have reached one level of durability. It also holds the
  // callbacks of later frames.
  struct Watermark {
    size_t frames = 0;
    std::deque<std::pair<size_t, std::function<void()>>> waiting;

    void reach(size_t count);
  };

  Task<> keep_mirror(Mirror& mirror);
  Task<> leave_cordoned_mirrors();
  Task<> leave_when_slow(net::ConnectionPtr mirror);
  bool is_mirror(const std::string& host) const;
  Task<> stream(Mirror& mirror);
  bool may_send(const Cursor& cursor, size_t end, uint64_t max_bytes_in_flight) const;
  Task<> send(Mirror& mirror, net::ConnectionPtr connection, size_t index, Frame frame);
  void note_received(Mirror& mirror, size_t index);
  Task<> sync_mirrors(uint64_t end, std::vector<std::string>& hosts);
  Task<> sync_as_it_grows();
  void note_synced(size_t frames);
  uint64_t offset_of(size_t frame) const;
  enum class Backlog { kIgnore, kAwait };
  Task<> mirrors_reach(uint64_t offset, Backlog backlog = Backlog::kIgnore);

  rack::Member& member_;
  const vault::Disk& disk_;
  const std::shared_ptr<Log> log_;
  MirrorPicker picker_;
  bool stopped_ = false;

  std::shared_ptr<std::vector<proto::Allowance>> allowances_ =
      std::make_shared<std::vector<proto::Allowance>>();
  bool has_only_records_ = true;
  std::vector<Extent> extents_;
  std::deque<Frame> latest_;  // the last few, which the mirrors may still need
  Watermark replicated_;
  Watermark synced_;
  std::set<Extent> lost_;
  std::list<Mirror> mirrors_;
  uint64_t slow_mirrors_left_ = 0;
  Time mirror_recovers_until_;
  CondVar appended_;
  CondVar progress_;
};

}  // namespace gangway::replication
