#include "move/pause_note.h"

#include <spdlog/spdlog.h>

#include <fstream>

namespace gangway::move {
namespace {

constexpr const char* kFile = "paused-since";

}  // namespace

void PauseNote::write(const Path& directory) const {
  try {
    replace_unsynced_file(directory / kFile,
                          fmt::format("{} {}", move, began.time_since_epoch().count()));
  } catch (const std::exception& error) {
    spdlog::warn("noting a pause: {}", error.what());
  }
}

std::optional<PauseNote> PauseNote::take(const Path& directory) {
  uint64_t move = 0;
  Duration::rep began = 0;
  if (!(std::ifstream(directory / kFile) >> move >> began)) return std::nullopt;
  remove(directory);
  return PauseNote{move, Time(Duration(began))};
}

void PauseNote::remove(const Path& directory) {
  std::error_code ignored;
  std::filesystem::remove(directory / kFile, ignored);
}

}  // namespace gangway::move
