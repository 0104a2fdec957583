#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"

namespace gangway {

File File::open(const Path& path, int flags, int mode) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) throw system_error("opening " + path.string());
  return File(descriptor, path);
}

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(name_, other.name_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

uint64_t File::size() const {
  struct stat status{};
  if (::fstat(descriptor_, &status) != 0) throw system_error("measuring " + name_);
  return status.st_size;
}

size_t File::read_at(uint64_t offset, MutableBytes into) const {
  size_t done = 0;
  while (done < into.size()) {
    const ssize_t count = ::pread(descriptor_, &into[done], into.size() - done, offset + done);
    if (count == 0) break;
    if (count < 0 && errno != EINTR) throw system_error("reading " + name_);
    if (count > 0) done += count;
  }
  return done;
}

void File::write_at(uint64_t offset, Bytes bytes) const {
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count = ::pwrite(descriptor_, &bytes[done], bytes.size() - done, offset + done);
    if (count < 0 && errno != EINTR) throw system_error("writing " + name_);
    if (count > 0) done += count;
  }
}

void File::write(Bytes bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = ::write(descriptor_, bytes.data(), bytes.size());
    if (count < 0 && errno != EINTR) throw system_error("writing " + name_);
    if (count > 0) bytes = bytes.subspan(count);
  }
}

void File::sync() const {
  if (::fdatasync(descriptor_) != 0) throw system_error("syncing " + name_);
}

std::string read_file(const Path& path) {
  const File file = File::open(path, O_RDONLY);
  std::string content;
  uint8_t block[16384];
  while (const size_t count = file.read_at(content.size(), block)) {
    content += as_text({block, count});
  }
  return content;
}

// Whatever has the draft's name may be a link, or have another owner or mode.
static File create_draft(const Path& draft, int mode) {
  ::unlink(draft.c_str());
  return File::open(draft, O_WRONLY | O_CREAT | O_EXCL, mode);
}

void replace_file(const Path& path, std::string_view content, int mode) {
  const Path draft = path.string() + ".new";
  const File file = create_draft(draft, mode);
  file.write(as_bytes(content));
  file.sync();
  if (::rename(draft.c_str(), path.c_str()) != 0) throw system_error("replacing " + path.string());
  sync_directory(std::filesystem::absolute(path).parent_path());
}

void replace_unsynced_file(const Path& path, std::string_view content) {
  const Path draft = path.string() + ".new";
  create_draft(draft, 0600).write(as_bytes(content));
  if (::rename(draft.c_str(), path.c_str()) != 0) throw system_error("replacing " + path.string());
}

void sync_directory(const Path& path) {
  if (::fsync(File::open(path, O_RDONLY | O_DIRECTORY).descriptor()) != 0) {
    throw system_error("syncing " + path.string());
  }
}

}  // namespace gangway
