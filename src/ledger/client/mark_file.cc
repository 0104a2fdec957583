#include "ledger/client/mark_file.h"

#include <spdlog/spdlog.h>

#include "base/pool.h"

namespace gangway::ledger {
namespace {

// A drain raises the mark with every call, and the vault needs the disk's syncs more.
constexpr Duration kMinSaveInterval = 1s;

}  // namespace

// The file holds the mark twice. A damaged or unreadable one counts as none, like that of an empty
// disk.
MarkFile::MarkFile(Path path) : path_(std::move(path)) {
  if (path_.empty()) return;
  std::string both;
  try {
    both = read_file(path_);
  } catch (const Error& error) {
    if (error.kind() == Error::kNotFound) return;
    spdlog::error("{}", error.what());  // a host with a dead disk must still be drained
  }
  const std::string first = both.substr(0, both.size() / 2);
  if (!both.empty() && both == first + first && mark_.ParseFromString(first)) return;
  mark_.Clear();
  spdlog::error("{} is damaged, so this host cannot check the store it finds", path_.string());
}

void MarkFile::set(proto::StoreMark mark) {
  if (mark.SerializeAsString() == mark_.SerializeAsString()) return;
  mark_ = std::move(mark);
  unsaved_ = !path_.empty();
  if (unsaved_ && !std::exchange(saving_, true)) spawn("saving the store's mark", save());
}

Task<> MarkFile::save() {
  while (std::exchange(unsaved_, false)) {
    const std::string once = mark_.SerializeAsString();
    const auto error =
        co_await try_await(blocking().run([&] { replace_file(path_, once + once); }));
    if (error) unsaved_ = true;  // the disk may be full, which the vault reports
    co_await sleep(kMinSaveInterval);
  }
  saving_ = false;
}

}  // namespace gangway::ledger
