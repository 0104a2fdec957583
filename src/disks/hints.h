// A copy that is not whole, or no longer current, is a hint: .gangway-GANG-KEY-NAME.hint, which
// only root can open. A later attempt of that gang hashes it, so that only differing blocks cross.
// Nothing else ever opens or renames it, and it goes when its gang ends. The calls block, and throw
// Error.
#pragma once

#include "disks/image.h"
#include "proto/ledger.pb.h"

namespace gangway::disks {

constexpr std::string_view kHint = ".hint";

// Only that domain finds the hint of a written disk, and no other tenant that of an isolated one.
std::string hint_name(std::string_view gang, const proto::GuestDefinition& guest, int file);
// The part of that name that tells it from others. It has no spaces.
std::string hint_key(std::string_view gang, const proto::GuestDefinition& guest, int file);
bool has_hint(const Directories& directories, const Path& path, std::string_view key);
bool is_hint_of(const Path& hint, std::string_view gang);

// What shows that a path still leads to the same file, and that nobody has written to that.
inline auto version_of(const struct stat& file) {
  return std::tuple(file.st_ino, file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
}

struct Hint {
  Place place;
  File file;  // not for reading or writing
};
// Returns the hint of that name for the file at `path`, or makes an empty one. It makes no
// directory, so a hint lies in the nearest one that there is. One that has another name too, or
// that anybody writes, is replaced.
Hint open_hint(const Directories& directories, const Path& path, const std::string& name);

// Hints give way to a move. The first says how much room they take on the file system of `file`.
// The second removes others that nobody writes, until there is room for those bytes.
uint64_t bytes_in_hints(const Directories& directories, const File& file);
void free_room(const Directories& directories, const Image& own_hint, uint64_t bytes);
// They give way to guests too. This removes those that nobody writes from a file system that has
// lost half of its reserve, until it has it all. `near` is any directory of it. Returns their
// paths.
std::vector<Path> free_nearly_full(const Directories& directories, const Path& near);

// A returning disk's own old copies give way too, if only that makes room for the `lacking` bytes
// beside those `promised` to others. The one that went to `sender` replaces `own_hint`, and the
// rest are removed. Returns whether they have given way. The hint must then be opened again.
bool give_up_old_copies(const Directories& directories, const Hint& own_hint, const Path& path,
                        const std::string& uuid, const std::string& sender, uint64_t lacking,
                        uint64_t promised);

// Makes a hint of the file at that place, unless it has another name or a writer, or is no longer
// as in `placed`.
void take_back_as_hint(const Place& place, const struct stat& placed, const std::string& name);

// As Custody::give_up() for the destination of a move that was aborted, but its copies stay as
// hints.
void give_up_as_hints(const Directories& directories, std::string_view gang, uint64_t move,
                      const proto::GuestDefinition& guest);

}  // namespace gangway::disks
