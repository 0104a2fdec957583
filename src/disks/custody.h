// Which host has a disk that its guest writes. Only the host that owns it has it under its own
// name, so no other copy can boot, whatever happens to definitions, move files and the store.
//
//   before the handover   both ends have a whole copy, as .gangway-MOVE-N-NAME.moving
//   the winner            gives its copy the name
//   the loser             an old copy           a source, after a commit: see old_copies.h
//                         a hint                a destination, after an abort: see hints.h
//                         ...MOVE-N-NAME.kept   in any other case. Only an administrator removes it
//
// The QEMU that a running guest moves into opens its disks as it starts, and again after the
// handover. So they are lent their names twice before the move is decided. Each has a second link,
// its mark, which shows that the file at that path is the move's own:
//
//   ...MOVE-N-NAME.partial   until the last round is synced. The copy is torn, and is never kept
//   ...MOVE-N-NAME.whole     from then on
//
// The names follow from the move, so there is no other record, and a loser never touches a file
// that its move has not hidden. The calls block, throw Error, sync, and are safe to repeat.
#pragma once

#include <functional>
#include <map>

#include "base/units.h"
#include "disks/directories.h"
#include "proto/ledger.pb.h"

namespace gangway::disks {

// `file` is an index in LibvirtDomain.local_files, of which only the written ones count.
std::string hidden_name(uint64_t move, const proto::LibvirtDomain& domain, int file);
// Nothing unless that file is a written one, and has that name on this host.
std::optional<Place> find_hidden_copy(const Directories& directories, uint64_t move,
                                      const proto::LibvirtDomain& domain, int file);

// This host's copies of the disks in one move.
class Custody {
 public:
  Custody(Directories directories, uint64_t move, const proto::LibvirtDomain& domain);

  // ---- At the source of a running guest

  // Throws Error::kConflict unless `file` is at that place. It does not sync, but sync() does.
  void hide(const Place& place, const File& file) const;
  void sync() const;
  void keep() const;  // gives each a .kept name too, since the other end's copy may be wrong

  // ---- At its destination

  void mark_torn(const Place& place, const File& copy) const;  // before it gets its hidden name
  void mark_whole(size_t copies) const;                        // it throws unless it finds so many
  void lend_names() const;  // it does not sync, and throws as claim() does
  void take_names_back() const;

  // ---- For the Settler

  bool is_torn() const;
  std::vector<Path> whole_copies() const;  // those that have that mark, by their own names
  // Empty if each that counts is here and whole, under either of its names.
  std::string why_missing(const std::function<bool(const Path&)>& counts = nullptr) const;
  // Throws Error::kConflict if another file has taken a hidden disk's name. A disk that was deleted
  // or replaced while it had its name becomes a .kept file. It returns those.
  std::vector<Path> claim() const;
  enum class Fate { kRemoved, kOld, kKept };
  // Returns those that it has just set aside. Old copies are named after the winner.
  std::vector<Path> give_up(Fate fate, const std::string& winner = "") const;

 private:
  struct Names;
  Names names_at(const Place& place) const;
  std::vector<Names> names_in_use() const;

  const Directories directories_;
  const std::string uuid_;
  std::map<Path, std::string> disks_;  // with their hidden names
};

// Where a move has hidden this file, whose path that was. Nothing if none has.
std::optional<Path> find_hidden(const Path& path, ino_t inode);
// Opens the file with O_PATH, even while a move hides it. The result is empty if there is none.
File find_even_if_hidden(const Path& path);
size_t count_own_names(const Place& place);  // the file's links that Gangway has made beside it

struct Torn {
  uint64_t move;
  Place mark;
};
std::vector<Torn> find_torn(const Directories& directories);
void remove_torn(const Place& mark);  // under all its names

}  // namespace gangway::disks
