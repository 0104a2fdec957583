#include "libvirt/migration/spare_mark.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"

namespace gangway::libvirt {
namespace {

// A mark is the folder UUID, with a symbolic link to each file. The hook lists its own mounts
// likewise in UUID.mounted, so the next libvirtd removes any that a dying one has left. A link
// named .NUMBER-DEVICE:INODE-USER:GROUP has a file's owner.
constexpr char kMarks[] = "/run/libvirt/gangway-spare";

constexpr char kScript[] = R"sh(mark="{0}/${{uuid:-unknown}}"
if [ "$2" = stopped ]; then
  for file in "$mark"/.*-*-*; do
    [ -f "$file" ] && [ -O "$file" ] && {{
      case ${{file##*/}} in .*-"$(stat -Lc %d:%i /proc/self/fd/3)"-*) chown "${{file##*-}}" /proc/self/fd/3 ;; esac
    }} 3<"$file"
  done
  for file in "$mark"/*; do
    [ -f "$file" ] && [ -w "$file" ] && mkdir -p "$mark.mounted" &&
      cp -P "$file" "$mark.mounted" && mount -n --bind -o ro "$file" "$file"
  done
else
  unmount "$mark.mounted"
fi
[ "$2" != release ] || [ ! -d "$mark" ] || rm -r "$mark")sh";

// A file that can be written has none of these mounts any more, but may have an administrator's.
constexpr char kScriptForLeftovers[] = R"sh(unmount() {{
  [ -d "$1" ] || return 0
  for file in "$1"/*; do [ -w "$file" ] || umount -n --lazy "$file"; done
  rm -r "$1"
}}
[ "$1 $2 $3" != "- start -" ] || for list in {0}/*.mounted; do unmount "$list"; done)sh";

}  // namespace

void mark_as_spare(const std::string& uuid, const std::vector<Path>& files,
                   const std::map<Path, struct stat>& owned) {
  if (files.empty() && owned.empty()) return;
  remove_spare_mark(uuid);
  const Path mark = Path(kMarks) / uuid;
  ::mkdir(kMarks, 0700);
  ::mkdir(mark.c_str(), 0700);
  const auto link = [&](const Path& file, const std::string& name) {
    if (::symlink(file.c_str(), (mark / name).c_str()) != 0)
      throw system_error("writing " + mark.string());
  };
  size_t number = 0;
  for (const Path& file : files) link(file, std::to_string(number++));
  for (const auto& [file, status] : owned) {
    link(file, fmt::format(".{}-{}:{}-+{}:+{}", number++, status.st_dev, status.st_ino,
                           status.st_uid, status.st_gid));
  }
}

void remove_spare_mark(const std::string& uuid) {
  std::error_code ignored;  // a mark that stays only keeps the files with QEMU's user, once
  std::filesystem::remove_all(Path(kMarks) / uuid, ignored);
}

std::string script_for_spare_marks() { return fmt::format(kScript, kMarks); }

std::string script_for_left_mounts() { return fmt::format(kScriptForLeftovers, kMarks); }

}  // namespace gangway::libvirt
