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
                          fmt::format("{} {} {}", move, began.time_since_epoch().count(),
                                      ended.time_since_epoch().count()));
  } catch (const std::exception& error) {
    spdlog::warn("noting a pause: {}", error.what());
  }
}

std::optional<PauseNote> PauseNote::read(const Path& directory) {
  uint64_t move = 0;
  Duration::rep began = 0, ended = 0;
  if (!(std::ifstream(directory / kFile) >> move >> began >> ended)) return std::nullopt;
  return PauseNote{move, Time(Duration(began)), Time(Duration(ended))};
}

void PauseNote::end(const Path& directory, Time at) {
  const auto note = read(directory);
  if (note && note->ended > now()) PauseNote{note->move, note->began, at}.write(directory);
}

void PauseNote::remove(const Path& directory) {
  std::error_code ignored;
  std::filesystem::remove(directory / kFile, ignored);
}

}  // namespace gangway::move
