#include "agent/domains/move_files.h"

#include <spdlog/spdlog.h>

#include "base/pool.h"
#include "ledger/rules/domains.h"
#include "page/digest.h"

namespace gangway::agent {
namespace {

namespace fs = std::filesystem;

uint64_t checksum_of(proto::MoveFile file) {
  file.clear_checksum();
  return page::hash_text(file.SerializeAsString());
}

std::optional<proto::MoveFile> read(const Path& path) {
  proto::MoveFile file;
  try {
    if (file.ParseFromString(read_file(path)) && file.checksum() == checksum_of(file) &&
        file.guest().libvirt().uuid() == path.filename()) {
      return file;
    }
  } catch (const Error& error) {
    if (error.kind() == Error::kNotFound) return std::nullopt;
    spdlog::error("{}", error.what());
  }
  file.Clear();
  file.mutable_guest()->set_name(path.filename());
  file.mutable_guest()->mutable_libvirt()->set_uuid(path.filename());
  return file;
}

void make_synced_directory(const Path& directory) {
  if (fs::exists(directory)) return;
  make_synced_directory(directory.parent_path());
  fs::create_directory(directory);
  sync_directory(directory.parent_path());
}

}  // namespace

MoveFiles::MoveFiles(Path directory) : directory_(std::move(directory)) {
  if (!fs::is_directory(directory_)) return;
  for (const auto& entry : fs::directory_iterator(directory_)) {
    const std::string uuid = entry.path().filename();
    if (!ledger::is_uuid(uuid)) continue;
    if (auto file = read(entry)) files_[uuid] = std::move(*file);
  }
}

const proto::MoveFile* MoveFiles::find(const std::string& uuid) const {
  const auto found = files_.find(uuid);
  return found != files_.end() ? &found->second : nullptr;
}

Task<> MoveFiles::write(proto::MoveFile file) {
  file.set_checksum(checksum_of(file));
  const std::string& uuid = file.guest().libvirt().uuid();
  GANGWAY_CHECK(files_.emplace(uuid, file).second);
  co_await blocking().run([&] {
    make_synced_directory(directory_);
    replace_file(path_of(uuid), file.SerializeAsString());
  });
}

Task<> MoveFiles::set_stamp(std::string uuid, uint64_t stamp) {
  proto::MoveFile& file = files_.at(uuid);
  file.set_stamp(stamp);
  file.set_checksum(checksum_of(file));
  const std::string content = file.SerializeAsString();
  co_await blocking().run([&] { replace_file(path_of(uuid), content); });
}

Task<> MoveFiles::remove(std::string uuid) {
  co_await blocking().run([&] {
    if (fs::exists(path_of(uuid))) fs::remove(path_of(uuid));  // the disk may be read-only
    if (fs::is_directory(directory_)) sync_directory(directory_);
  });
  files_.erase(uuid);
}

Task<> MoveFiles::read_again(std::string uuid) {
  auto file = co_await blocking().run([&] { return read(path_of(uuid)); });
  files_.erase(uuid);
  if (file) files_[uuid] = std::move(*file);
}

}  // namespace gangway::agent
