#include "move/pause_note.h"

#include <spdlog/spdlog.h>

#include <fstream>

namespace gangway::move {
namespace {

constexpr const char* kFile = "paused-since";

void change_if_open(const Path& directory, const auto& change) {
  auto note = PauseNote::read(directory);
  if (!note || note->ended != Time::max()) return;
  change(*note);
  note->write(directory);
}

}  // namespace

void PauseNote::write(const Path& directory) const {
  try {
    replace_unsynced_file(directory / kFile,
                          fmt::format("{} {} {} {} {:d}", move, began.time_since_epoch().count(),
                                      ended.time_since_epoch().count(),
                                      seen_paused.time_since_epoch().count(), is_end_unseen));
  } catch (const std::exception& error) {
    spdlog::warn("noting a pause: {}", error.what());
  }
}

std::optional<PauseNote> PauseNote::read(const Path& directory) {
  uint64_t move = 0;
  Duration::rep began = 0, ended = 0, seen_paused = 0;
  bool is_end_unseen = false;
  std::ifstream file(directory / kFile);
  if (!(file >> move >> began >> ended)) return std::nullopt;
  file >> seen_paused >> is_end_unseen;  // release 0.1.0 wrote neither
  return PauseNote{move, Time(Duration(began)), Time(Duration(ended)),
                   Time(Duration(std::max(began, seen_paused))), is_end_unseen};
}

void PauseNote::renew(const Path& directory) {
  change_if_open(directory, [](PauseNote& note) { note.seen_paused = now(); });
}

void PauseNote::end(const Path& directory, Time at) {
  change_if_open(directory, [&](PauseNote& note) { note.ended = std::max(at, note.began); });
}

void PauseNote::end_unseen(const Path& directory) {
  change_if_open(directory, [](PauseNote& note) {
    note.ended = note.seen_paused;
    note.is_end_unseen = true;
  });
}

void PauseNote::remove(const Path& directory) {
  std::error_code ignored;
  std::filesystem::remove(directory / kFile, ignored);
}

}  // namespace gangway::move
