#include "guest/libvirt/hold.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>

#include "guest/process/process.h"

namespace gangway::guest::libvirt {
namespace {

namespace fs = std::filesystem;

// The file begins as the record of a Process, and the instance and these follow, each after a zero
// byte.
struct Copy {
  bool has_begun = false;
  std::string what;
  std::string last_move;  // it may be empty, or missing
};

std::optional<Copy> read_copy(const Path& copy, const Path& hold) {
  std::ifstream file(copy);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  const std::vector<std::string> parts = absl::StrSplit(text, '\0');
  if (parts.size() < 4 || parts[1] != hold.parent_path().filename()) return std::nullopt;
  return Copy{parts[2] == "1", parts[3], parts.size() > 4 ? parts[4] : ""};
}

}  // namespace

Path make_path_beside_libvirt(const std::string& name) {
  ::mkdir(kBesideLibvirt, 0700);
  return Path(kBesideLibvirt) / name;
}

std::vector<Path> forgotten_notes(const Path& run_dir, std::string_view extension) {
  std::vector<Path> notes;
  std::error_code missing;
  for (const auto& entry : fs::directory_iterator(kBesideLibvirt, missing)) {
    if (entry.path().extension() == extension && !fs::exists(run_dir / entry.path().stem()))
      notes.push_back(entry);
  }
  return notes;
}

bool Hold::has_copy() const { return read_copy(copy_, file_) && Process::find(copy_); }

bool Hold::has_copy_of(const Path& directory) {
  std::error_code missing;
  for (const auto& entry : fs::directory_iterator(kBesideLibvirt, missing)) {
    if (entry.path().extension() == ".hold" && Hold(directory, entry.path().stem()).has_copy())
      return true;
  }
  return false;
}

void Hold::restore() const {
  const std::optional<Copy> copy = read_copy(copy_, file_);
  if (!copy || !Process::find(copy_)) return;
  if (copy->has_begun) replace_unsynced_file(file_.parent_path() / kHasBegun, "");
  if (!copy->last_move.empty())
    replace_unsynced_file(file_.parent_path() / kLastMove, copy->last_move);
  replace_unsynced_file(file_, copy->what);
  fs::last_write_time(file_, fs::last_write_time(copy_));
  fs::remove(permit_);
}

// No move may fail for want of it.
void Hold::write_copy() const try {
  const Path directory = file_.parent_path();
  if (!exists() || !fs::exists(directory / kProcess)) return;
  const std::string last_move =
      fs::exists(directory / kLastMove) ? read_file(directory / kLastMove) : "";
  replace_unsynced_file(
      make_path_beside_libvirt(copy_.filename()),
      fmt::format("{1}{0}{2}{0}{3:d}{0}{4}{0}{5}", '\0', read_file(directory / kProcess),
                  directory.filename().string(), fs::exists(directory / kHasBegun),
                  read_file(file_), last_move));
  fs::last_write_time(copy_, began_at());
} catch (const std::runtime_error& error) {
  spdlog::warn("writing {}: {}", copy_.string(), error.what());
  remove_copy();
}

void Hold::note_end_of_spare() const {
  std::ofstream{make_path_beside_libvirt(copy_.stem().string() + ".spare")};
}

void Hold::remove_copy() const {
  std::error_code ignored;
  if (read_copy(copy_, file_)) fs::remove(copy_, ignored);
}

}  // namespace gangway::guest::libvirt
