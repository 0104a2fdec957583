#include "etcd/supervisor/memory_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"

namespace gangway::etcd {

File memory_file(const char* what) {
  File file(memfd_create(what, MFD_CLOEXEC), what);
  if (!file) throw system_error(fmt::format("making a file for {}", what));
  return file;
}

void overwrite(const File& file, const std::string& text) {
  std::vector<uint8_t> old(file.size());
  file.read_at(0, old);
  if (as_text(old) == text) return;
  file.write_at(0, as_bytes(text));
  if (::ftruncate(file.descriptor(), off_t(text.size())) != 0)
    throw system_error("shortening a file for etcd");
}

Path path_of_inherited(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

}  // namespace gangway::etcd
