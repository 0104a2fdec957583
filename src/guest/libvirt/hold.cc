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
};

std::optional<Copy> read_copy(const Path& copy, const Path& hold) {
  std::ifstream file(copy);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  const std::vector<std::string> parts = absl::StrSplit(text, '\0');
  if (parts.size() != 4 || parts[1] != hold.parent_path().filename()) return std::nullopt;
  return Copy{parts[2] == "1", parts[3]};
}

}  // namespace

Path make_path_beside_libvirt(const std::string& name) {
  ::mkdir(kBesideLibvirt, 0700);
  return Path(kBesideLibvirt) / name;
}

bool Hold::has_copy() const { return read_copy(copy_, file_) && Process::find(copy_); }

void Hold::restore() const {
  const std::optional<Copy> copy = read_copy(copy_, file_);
  if (!copy || !Process::find(copy_)) return;
  if (copy->has_begun) replace_unsynced_file(file_.parent_path() / kHasBegun, "");
  replace_unsynced_file(file_, copy->what);
  fs::last_write_time(file_, fs::last_write_time(copy_));
  fs::remove(permit_);
}

// No move may fail for want of it.
void Hold::write_copy() const try {
  const Path directory = file_.parent_path();
  if (!exists() || !fs::exists(directory / kProcess)) return;
  replace_unsynced_file(make_path_beside_libvirt(copy_.filename()),
                        fmt::format("{1}{0}{2}{0}{3:d}{0}{4}", '\0',
                                    read_file(directory / kProcess), directory.filename().string(),
                                    fs::exists(directory / kHasBegun), read_file(file_)));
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
