// The two ends of the copy of a local file, which is read and written as plain bytes, whatever its
// format. The calls block, and throw Error. Any threads may use different chunks at once.
#pragma once

#include "disks/chunks.h"
#include "disks/directories.h"
#include "proto/disks.pb.h"

namespace gangway::disks {

// It bypasses the kernel's cache, which QEMU's direct writes could leave stale, and where a disk
// would take the place of more useful pages. So buffers and offsets are whole pages.
class Image {
 public:
  // Opens the regular file that `found` refers to, which may have O_PATH.
  Image(const File& found, Path path, int access);

  const File& file() const { return file_; }
  const Path& path() const { return path_; }
  const proto::FileFacts& facts() const { return facts_; }
  dev_t disk() const { return disk_; }
  struct stat status() const;
  uint64_t allocated_bytes() const;  // now
  bool is_open_for_writing() const;  // by anybody; this one must be open only for reading

  Ranges data_in(Range range) const;  // the chunks that are no holes
  // Reads as if the file had that size. What it lacks is zeros.
  void read(std::span<const uint64_t> chunks, uint64_t size, MutableBytes into) const;
  // Shows that its host has the content, which a digest does not. `salt` is new each time.
  std::string proof_of_content(uint64_t salt) const;

 protected:
  Path path_;
  File file_;
  dev_t disk_ = 0;
  proto::FileFacts facts_;
};

// Opens whatever has that name with O_PATH. The result is empty unless that is a regular file.
File find_regular_file(const Place& place);

// The source's file. Its facts are as they were when it was opened.
class Original : public Image {
 public:
  explicit Original(const Place& place);

  // Throws Error::kConflict if it is open for writing, has been written to since it was opened
  // here, or is no longer the file at that place.
  void require_unchanged(const Place& place) const;
  // The same, and its ctime too: a writer can put the mtime back. libvirt changes the ctime of a
  // file that other domains read, and so does a renaming.
  void require_untouched(const Place& place) const;

 private:
  ino_t inode_ = 0;
  timespec ctime_{};
};

// The destination's file. It begins as a hint: see hints.h.
class Copy : public Image {
 public:
  // Gives the hint the size of `facts`. What it holds already stays.
  Copy(const File& hint, Path path, proto::FileFacts facts);

  void resize(uint64_t size) const;
  // Writes the blocks whose digests differ. Those of zeros become holes. The file has that size.
  struct Change {
    uint64_t chunk = 0;
    Bytes bytes;
    BlockDigests before, after;
  };
  void write(std::span<const Change> changes, uint64_t size) const;
  void zero(uint64_t offset, uint64_t bytes) const;
  // If this or a write fails, the copy is emptied. Its disk may lack what a cache still shows, and
  // a later attempt would find nothing to write, and sync without an error.
  void sync() const;
  uint64_t missing_bytes() const;  // of the room that its original has
  void take_owner_and_time() const;
  bool link_to(const Place& place) const { return place.link_from(file_); }

 private:
  void reserve(uint64_t offset, uint64_t bytes) const;
  void empty_if_it_fails(const std::function<void()>& step) const;
};

}  // namespace gangway::disks
