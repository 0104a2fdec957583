// What a source has sent of one disk, so that the next daemon can check the disk against it.
//
// The note is a sparse file in run_dir: a header, and the first 8 bytes of each chunk's digest.
// That is 128 MiB for each TiB of data. It does not outlast the boot. It may be torn while the move
// is open, but is whole from the handover on, since the last seal comes before that.
//
// One thread at a time may call. The calls wait for no disk.
#pragma once

#include <optional>

#include "base/file.h"
#include "disks/chunks.h"

namespace gangway::disks {

class SentNote {
 public:
  SentNote(Path path, bool is_qcow2) : path_(std::move(path)), is_qcow2_(is_qcow2) {}

  // `changed` has each chunk whose digest has changed since the last call. No move needs the note,
  // so this does not throw: if it fails, the note is removed for good.
  void update(const ChunkTable& sent, const Ranges& changed, uint64_t file_size);

  struct Content {
    uint64_t file_size = 0;
    bool is_qcow2 = false;
    ChunkTable table;  // its digests are as shorten() leaves them
  };
  static Content read(const Path& path);  // it throws Error
  static void shorten(ChunkTable& table);

 private:
  void write(const ChunkTable& sent, const Ranges& changed, uint64_t file_size);

  const Path path_;
  const bool is_qcow2_;
  File file_;
  bool has_failed_ = false;
};

}  // namespace gangway::disks
