#pragma once

#include <map>

#include "base/file.h"
#include "disks/chunks.h"
#include "disks/qcow2_table.h"

namespace gangway::disks {

// Turns a guest's writes to a qcow2 image into the parts of the file that they have changed.
//
// QEMU keeps the image's tables in its memory, and writes them out whenever it likes. So a look may
// find an old entry for a cluster that was written. But it then finds the new entry in a later
// look, at the latest in the one after QEMU has given up the image. Hence each look lists:
//
//   - the clusters that the guest's writes lead to, by the tables in the file;
//   - the old and the new cluster of each entry that differs from the last look's;
//   - all metadata, which may have changed and changed back while it was being copied.
//
// The tables may change as they are read. A wrong entry only makes a list longer. It keeps up to
// 128 KiB for each GiB of a usual image. One thread at a time may call. The calls block, and throw
// Error.
class Qcow2Map {
 public:
  // It takes the first look. `file` must outlive it, and may be open for direct I/O.
  Qcow2Map(const File& file, Path path);

  // `written` has the guest's offsets, of all writes that have ended since the last look began.
  Extents look(const Extents& written, bool is_last);
  bool has_free_cluster(Extent extent) const;  // by the reference counts of an image at rest

  // The least that a look would take, with reading and hashing the metadata that it lists. It times
  // a sample with direct I/O, to which it sets `file`. It is zero for an image with few tables.
  static Duration time_round(const File& file, Path path);

 private:
  struct Header;
  using Tables = std::map<uint64_t, Qcow2Table>;  // the L2 tables, by their index in the L1 table

  struct NoLook {};
  Qcow2Map(const File& file, Path path, NoLook) : file_(file), path_(std::move(path)) {}

  Buffer read(Extent extent) const;
  Header read_header() const;
  Extents clusters_in(Extent table, const Header& header) const;
  Tables read_tables(const Extents& places) const;
  std::string read_snapshots(const Header& header, Extents& metadata) const;
  void add_bitmaps(const Header& header, Extents& extents) const;

  const File& file_;
  const Path path_;
  std::string fixed_;  // what no write of a guest changes
  Tables tables_;
};

}  // namespace gangway::disks
