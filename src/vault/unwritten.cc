#include "vault/unwritten.h"

#include <fcntl.h>

namespace gangway::vault {
namespace {

// Each frame follows its extent. The file is whole before its move is handed over.
constexpr const char* kFile = "unwritten-frames";

}  // namespace

void save_unwritten(const Path& directory, const std::vector<Log::Write>& frames) {
  if (frames.empty()) return;
  const File file = File::open(directory / kFile, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  for (const Log::Write& write : frames) {
    Extent extent = write.extent;
    file.write(bytes_of(extent));
    file.write(write.frame.bytes().span());
  }
}

Task<> requeue_unwritten(Path directory, Log& log) {
  const std::string content = co_await blocking().run([&] {
    return std::filesystem::exists(directory / kFile) ? read_file(directory / kFile) : "";
  });
  for (Bytes rest = as_bytes(content); rest.size() >= sizeof(Extent);) {
    const auto extent = load<Extent>(rest.data());
    rest = rest.subspan(sizeof(Extent));
    const Bytes bytes = rest.first(std::min(extent.size(), rest.size()));
    rest = rest.subspan(bytes.size());
    // A frame that is queued does not count as synced, even if the disk has it already.
    if (co_await try_await(log.read(extent)))
      log.put(extent, Frame::check(log.key(), Buffer::copy_of(bytes)));
  }
}

void remove_unwritten(const Path& directory) {
  std::error_code ignored;  // the directory goes with the guest in any case
  std::filesystem::remove(directory / kFile, ignored);
}

}  // namespace gangway::vault
