#pragma once

#include "rack/member.h"
#include "replication/keys_and_peers.h"

namespace gangway::replication {

// Reads an image's frames from this host's log, and gets each that is missing or damaged from
// another holder and stores it. That is how an image is copied, and how it is repaired. Loop only.
class RepairingReader {
 public:
  RepairingReader(Vault& vault, rack::Member& member, proto::Image image,
                  std::vector<proto::HostRecord> holders);
  ~RepairingReader();

  // Throws Error::kCorrupt if every holder says that it lacks the frame, and Error::kUnknown if one
  // could not be asked, or cannot read it now.
  Task<Frame> read(Extent extent);
  Task<Image> open();  // its reads go through this object
  // Returns once this host has the whole image, synced. If any of it came from another host, it has
  // been checked against its root.
  Task<> repair();
  // For an image that was read whole and did not match its root, as when a holder is hostile. Finds
  // a holder whose replica does match, and makes this host's the same. Throws as read() does.
  Task<> replace_wrong_frames();

  std::function<void()> on_read = [] {};       // is called for each frame that it has read
  std::function<void()> check_wanted = [] {};  // before each frame; it throws to end the work
  // Is tried first for a frame that only another rack has. Optional.
  std::function<Task<std::optional<Frame>>(net::ConnectionPtr holder, proto::GetFrame)> rebuild;

  bool is_lost() const { return is_lost_; }  // every holder has said that it lacks some frame
  bool is_all_here() const { return is_all_here_; }  // repair() found each frame on this disk
  // Every other holder lacks some frame that this host's disk cannot read now.
  bool needs_this_disk() const { return needs_this_disk_; }
  size_t frames_fetched() const { return fetched_; }
  size_t pages_from_other_rack() const { return from_other_rack_; }  // in those from another rack

 private:
  struct Holder {
    proto::HostRecord host;
    net::ConnectionPtr connection;
    bool dialled = false;
  };
  // Until it has had to fetch a frame, it may be only checking a replica that is whole.
  Task<> on_disk(Task<> work);
  Task<Frame> read_here(Extent extent);
  Task<> dial(Holder& holder);
  proto::GetFrame request_for(Extent extent) const;
  Task<Frame> rebuild_or_fetch(Holder& holder, Extent extent);
  Task<Frame> fetch(Holder& holder, Extent extent);
  Frame relabelled(const Frame& frame) const;
  Task<> store(Extent extent, Frame frame);
  Task<> copy_and_check();
  Task<> adopt_copy_of(Holder& holder);
  // The digests of those of the holder's frames that this host lacks, or has otherwise.
  Task<std::map<Extent, page::Digest>> compare_with(Holder& holder);

  rack::Member& member_;
  vault::Disk& disk_;
  const proto::Image image_;
  const std::shared_ptr<Log> log_;
  std::vector<Holder> holders_;
  Semaphore dialling_;
  size_t fetched_ = 0;
  size_t from_other_rack_ = 0;
  bool unstored_ = false;
  bool is_lost_ = false;
  bool needs_this_disk_ = false;
  bool is_all_here_ = false;
};

}  // namespace gangway::replication
