#include "libvirt/storage/owner_watch.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "libvirt/storage/detached.h"

namespace gangway::libvirt {
namespace {

constexpr auto kBetweenLooks = std::chrono::milliseconds(1);

struct Watched {
  Path path;
  File file;
  struct stat noted{};
};

// Returns false if that cannot be done.
bool keep_owner(const Watched& watched) {
  const auto& [path, file, noted] = watched;
  struct stat found{};
  if (::fstat(file.descriptor(), &found) != 0 || found.st_uid != 0) return true;
  const bool mended =
      ::fchownat(file.descriptor(), "", noted.st_uid, noted.st_gid, AT_EMPTY_PATH) == 0;
  spdlog::error("libvirt has given {} to root as it started an arriving copy; {}", path.string(),
                mended ? "gave it back, but writes of the guest may have failed meanwhile"
                       : system_error("giving it back").what());
  return mended;
}

}  // namespace

OwnerWatch::OwnerWatch(const std::vector<Path>& paths) {
  const auto files = std::make_shared<std::vector<Watched>>();
  for (const Path& path : paths) {
    Watched each{path, File(::open(path.c_str(), O_PATH | O_CLOEXEC))};
    if (::fstat(each.file.descriptor(), &each.noted) != 0 || each.noted.st_uid == 0) continue;
    noted_[path] = each.noted;
    files->push_back(std::move(each));
  }
  if (files->empty()) return;
  run_detached([files, end = end_.get_future().share()] {
    for (bool has_ended = false; !has_ended;) {
      has_ended = end.wait_for(kBetweenLooks) == std::future_status::ready;
      std::erase_if(*files, std::not_fn(keep_owner));
    }
  });
}

}  // namespace gangway::libvirt
