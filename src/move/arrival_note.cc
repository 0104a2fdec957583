#include "move/arrival_note.h"

#include <fmt/format.h>

#include <sstream>

namespace gangway::move {

ArrivalNote::ArrivalNote(const Path& directory, const std::string& guest, InstanceId instance)
    : file_(directory.parent_path() / (guest + ".arrival")), instance_(instance) {
  uint64_t noted = 0;
  int stage = 0;
  Duration::rep began = 0, written = 0;
  // With no note the domain counts as having run, and its source's copy is ended. So a failure to
  // read one is an error.
  if (!std::filesystem::exists(file_)) return;
  std::istringstream text(read_file(file_));
  if (!(text >> noted >> stage >> began >> written) || noted != instance) return;
  stage_ = static_cast<Stage>(stage);
  began_ = Time(Duration(began));
  written_ = Time(Duration(written));
}

Duration ArrivalNote::held() const {
  if (!stage_) return {};
  return (stage_ == Stage::kStarted ? written_ : now()) - began_;
}

void ArrivalNote::write(Stage stage) {
  const Time written = now();
  const Time began = stage_ ? began_ : written;
  replace_unsynced_file(
      file_, fmt::format("{} {} {} {}", uint64_t{instance_}, static_cast<int>(stage),
                         began.time_since_epoch().count(), written.time_since_epoch().count()));
  stage_ = stage;
  began_ = began;
  written_ = written;
}

void ArrivalNote::remove() {
  std::error_code ignored;
  if (stage_) std::filesystem::remove(file_, ignored);
  stage_.reset();
}

}  // namespace gangway::move
