#pragma once

#include <set>

#include "base/file.h"
#include "vault/frame.h"

namespace gangway::vault {

// The open file of a Log. Every call blocks, and throws the system's error: that a frame cannot be
// read now does not mean that it is damaged. Any thread may call, but only one at a time may write.
class LogFile {
 public:
  enum class Mode {
    kExisting,  // for writing too, if the disk allows that
    kToWrite,   // it is made if it is missing
  };
  struct Piece {
    Extent extent;
    Buffer bytes;
  };
  using Frames = std::vector<std::pair<Extent, Frame::Label>>;

  LogFile(Path path, Mode mode);

  bool is_writable() const { return writable_; }
  // False if somebody has removed or replaced the file. It can then still be read and synced, but
  // will not outlive this process.
  bool is_in_place() const;
  uint64_t size() const { return file_.size(); }

  Buffer read(Extent extent) const;
  struct Search {  // for the frames that begin in a range
    off_t offset;
    off_t end;
    int unreadable = 0;
    Frames found;
    bool is_over() const { return offset >= end; }
  };
  // Takes the search further by one read, and by more while that time has not come.
  void find_frames(const LogKey& key, Search& search, Time until) const;

  // The pieces are in the order of their extents.
  void write(std::span<const Piece> pieces, bool allocates_ahead);
  void sync();
  void punch_all_but(const std::set<Extent>& needed) const;
  void punch(std::span<const Extent> frames) const;  // throws if the file system has no holes

 private:
  bool try_punch(uint64_t offset, uint64_t size) const;
  void write_run(std::span<const Piece> pieces, bool allocates_ahead);  // they lie end to end

  const Path path_;
  File file_;
  bool writable_ = true;
  uint64_t allocated_ = 0;
  bool has_synced_ = false;  // so its directory has it for good
};

}  // namespace gangway::vault
