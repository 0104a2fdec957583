// Prints the bytes a second that all cores can hash and compress, with nothing else to do.
#include <atomic>
#include <chrono>
#include <iostream>
#include <thread>
#include <vector>

#include "guest/content.h"
#include "page/compression.h"
#include "page/digest.h"

namespace {

using namespace gangway;

constexpr size_t kBatchBytes = lab::kBatchPages * lab::kPageSize;
constexpr size_t kBatches = 4096;  // more than any cache holds
constexpr std::chrono::seconds kDuration(4);

std::vector<Buffer> make_batches() {
  const auto texture = lab::Texture::with_ratio(2);
  std::vector<Buffer> batches;
  for (uint64_t key = 0; batches.size() < kBatches;) {
    const Buffer& batch = batches.emplace_back(kBatchBytes);
    for (size_t at = 0; at < kBatchBytes; at += lab::kPageSize) {
      texture.fill_page(key++, lab::Page(batch.data() + at, lab::kPageSize));
    }
  }
  return batches;
}

}  // namespace

int main() {
  const std::vector<Buffer> batches = make_batches();
  std::atomic<size_t> done = 0;
  const auto end = std::chrono::steady_clock::now() + kDuration;
  std::vector<std::thread> threads(std::thread::hardware_concurrency());
  for (std::thread& thread : threads) {
    thread = std::thread([&] {
      while (std::chrono::steady_clock::now() < end) {
        const Buffer& batch = batches[done++ % kBatches];
        page::hash_pages(Bytes(batch.data(), batch.size()));
        page::compress(batch, page::Effort::kCore);
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  std::cout << done * kBatchBytes / kDuration.count() << '\n';
}
