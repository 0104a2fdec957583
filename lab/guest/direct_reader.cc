#include "direct_reader.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <utility>

namespace lab {
namespace {

struct alignas(kPageSize) AlignedPage {
  std::array<uint8_t, kPageSize> bytes;
};

}  // namespace

DirectReader::DirectReader(const Script& script, const std::string& folder)
    : script_(script),
      file_(open(folder.c_str(), O_TMPFILE | O_RDWR | O_DIRECT | O_CLOEXEC, 0600)) {
  if (file_ < 0) fail("making a file for direct reads in " + folder);
}

DirectReader::~DirectReader() {
  if (reading_.valid()) reading_.wait();
  if (staged_.valid()) staged_.wait();
  close(file_);
}

void DirectReader::stage(uint64_t run) {
  if (std::exchange(staged_run_, run) == run) return;
  staged_ = std::async(std::launch::async, [this, run, reading = reading_]() mutable {
    if (reading.valid()) std::exchange(reading, {}).wait();
    return write_file(run);
  });
}

void DirectReader::start(uint64_t run, std::span<uint8_t> pages) {
  stage(run);
  reading_ = std::async(std::launch::async, [this, pages, staged = staged_]() mutable {
    std::vector<uint64_t> hashes = std::exchange(staged, {}).get();
    if (pread(file_, pages.data(), pages.size(), 0) != std::ssize(pages)) fail("a direct read");
    return hashes;
  });
  stage(run + 1);
}

std::vector<uint64_t> DirectReader::finish() {
  if (!reading_.valid()) return {};
  return std::exchange(reading_, {}).get();
}

std::vector<uint64_t> DirectReader::write_file(uint64_t run) const {
  std::vector<AlignedPage> pages(script_.pages_in_run(run));
  std::vector<uint64_t> hashes;
  for (AlignedPage& page : pages) {
    const Origin origin = script_.page_of_run(run, hashes.size());
    origin.texture.fill_page(origin.key, page.bytes);
    hashes.push_back(XXH3_64bits(page.bytes.data(), kPageSize));
  }
  const auto size = static_cast<ssize_t>(pages.size() * kPageSize);
  if (pwrite(file_, pages.data(), size, 0) != size) fail("writing the file for direct reads");
  return hashes;
}

}  // namespace lab
