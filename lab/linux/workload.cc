// The lab's own program inside its Linux guest. It makes each guest's data, and does the jobs
// that no packaged program does. `work` says how it is used.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <iostream>
#include <span>
#include <thread>
#include <utility>

#include "guest/machine.h"
#include "linux/kvm_jobs.h"
#include "linux/local_disk.h"

namespace lab {
namespace {

constexpr size_t kMiB = 1 << 20;
constexpr size_t kPatternMiB = 28;

void report(const char* job, bool ok) {
  std::cout << std::string("check ") + job + (ok ? " ok\n" : " FAILED\n") << std::flush;
}

// The emulated guest's writes and proof, within a real guest.
[[noreturn]] void check_memory(uint64_t seed, size_t size, uint64_t writes_a_second) {
  std::vector<uint8_t> memory(size);
  Machine machine({.seed = seed, .pages = static_cast<uint32_t>(size / kPageSize)}, memory);
  machine.boot();
  for (;;) {
    report("memory", machine.is_intact());
    for (int tenth = 0; tenth < 10; ++tenth) {
      for (uint64_t i = 0; i < writes_a_second / 10; ++i) machine.write();
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }
}

std::string count_of_nmis() {
  std::ifstream interrupts("/proc/interrupts");
  std::string line;
  while (std::getline(interrupts, line) && line.find("NMI:") == std::string::npos) {
  }
  return line;
}

// Each call says whether `virsh inject-nmi` was used since the last one.
std::function<bool()> watch_for_nmis() {
  return [nmis = count_of_nmis()]() mutable {
    const std::string now = count_of_nmis();
    return now != std::exchange(nmis, now);
  };
}

// An emulated guest of any size, within a real one. Its proof stops its writes for many seconds, so
// it makes one only when the lab asks, with `virsh inject-nmi`.
[[noreturn]] void follow_script(const Spec& spec) {
  const size_t size = size_t{spec.pages} * kPageSize;
  void* mapped = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(mapped, size, MADV_HUGEPAGE);
  const std::span memory(static_cast<uint8_t*>(mapped), size);
  Machine machine(spec, memory);
  machine.boot();
  const std::function<bool()> is_asked = watch_for_nmis();
  for (bool ok = true;; report("scripted", ok)) {
    if (is_asked()) ok = ok && machine.is_intact();
    for (int step = 0; step < 50; ++step) {
      const auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds(20);
      for (uint64_t due = machine.pass(0.02); due > 0; --due) {
        machine.write();
        if (due % 64 == 0 && std::chrono::steady_clock::now() > end) break;  // it cannot keep up
      }
      std::this_thread::sleep_until(end);
    }
    std::cout << "writes " + std::to_string(machine.writes()) + "\n";
  }
}

// Writes to a disk of its own, and finds there later what it wrote. A second copy of the guest, or
// one that went back in time, would not.
[[noreturn]] void check_own_disk(const std::string& device) {
  constexpr size_t kSlotSize = 256 << 10;
  constexpr size_t kSlots = 16;
  const int disk = open(device.c_str(), O_RDWR | O_DIRECT);
  const std::span words(static_cast<uint64_t*>(std::aligned_alloc(kPageSize, kSlotSize)),
                        kSlotSize / 8);
  bool ok = true;
  for (uint64_t turn = 0;; ++turn) {
    const off_t at = turn % kSlots * kSlotSize;
    ok = pread(disk, words.data(), kSlotSize, at) == kSlotSize && ok;
    ok = ok && (turn < kSlots || std::ranges::count(words, turn - kSlots) == std::ssize(words));
    std::ranges::fill(words, turn);
    ok = pwrite(disk, words.data(), kSlotSize, at) == kSlotSize && ok;
    if (turn % kSlots == 0) report("own_disk", ok);
    std::this_thread::sleep_for(std::chrono::milliseconds(60));
  }
}

// Every word of the pattern disk follows from its place, and no two pages are alike.
uint64_t pattern(uint64_t index) { return index * 0x9e3779b97f4a7c15; }

// Makes large reads, straight into its buffers. It does not write to them itself, and
// checks each only some time after its read, so a read that a move has lost is found.
[[noreturn]] void check_disk(const std::string& device) {
  constexpr size_t kReadSize = 24 * kMiB;
  constexpr size_t kWords = kReadSize / 8;
  constexpr size_t kBuffers = 3;
  const int disk = open(device.c_str(), O_RDONLY | O_DIRECT);
  auto* buffers = static_cast<uint64_t*>(std::aligned_alloc(kPageSize, kBuffers * kReadSize));
  const auto first_word = [](uint64_t read) { return read % 4 * kMiB / 8; };
  bool ok = true;
  for (uint64_t read = 0, reported = 0;; ++read) {
    uint64_t* buffer = buffers + read % kBuffers * kWords;
    for (size_t i = 0; read >= kBuffers && i < kWords; i += 64) {  // a word of each sector
      ok = ok && buffer[i] == pattern(first_word(read - kBuffers) + i);
    }
    ok = pread(disk, buffer, kReadSize, 8 * first_word(read)) == kReadSize && ok;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    if (const uint64_t second = monotonic_ns() / 1'000'000'000; second != reported) {
      report("disk", ok);
      reported = second;
    }
  }
}

// A language of 20,000 words, used by Zipf's law.
class Writer {
 public:
  explicit Writer(uint64_t seed) : random_(seed) {
    constexpr std::string_view kLetters = "eeeetttaaooiinnsshrrdlcumwfgypbv";
    std::vector<std::string> words(20000);
    for (std::string& word : words) {
      for (uint64_t i = 2 + random_.below(8); i > 0; --i) word += kLetters[random_.below(32)];
    }
    for (size_t i = 0; i < 1 << 16; ++i) {
      by_chance_.push_back(words[static_cast<size_t>(std::pow(words.size(), random_.share())) - 1]);
    }
  }
  std::string words(size_t count) {
    std::string text;
    while (count-- > 0) (text += by_chance_[random_.below(by_chance_.size())]) += ' ';
    return text;
  }
  std::string number(uint64_t limit) { return std::to_string(random_.below(limit)); }

 private:
  Random random_;
  std::vector<std::string> by_chance_;
};

void write_site(Writer writer, const std::string& folder) {
  for (int page = 0; page < 512; ++page) {
    std::ofstream file(folder + "/" + std::to_string(page) + ".html");
    file << "<!doctype html><html><head><title>" << writer.words(5) << "</title></head><body>\n";
    for (int item = 0; item < 100; ++item) {
      file << R"(<div class="item"><h2><a href="/)" << writer.number(512) << R"(.html">)"
           << writer.words(4) << "</a></h2>\n<p>" << writer.words(60) << "</p></div>\n";
    }
  }
}

[[noreturn]] void write_bank(Writer writer) {
  constexpr int kAccounts = 100000;
  std::cout << "create table accounts(id integer primary key, balance, owner, note); begin;\n";
  for (int id = 0; id < kAccounts; ++id) {
    std::cout << (id % 100 == 0 ? ";\ninsert into accounts values (" : ",(") << id << ",0,'"
              << writer.words(2) << "','" << writer.words(30) << "')";
  }
  std::cout << "; commit;\n";
  for (;;) {
    std::cout
        << "select 'check database ' || iif(sum(balance) = 0, 'ok', 'FAILED') from accounts;\n";
    for (int transfer = 0; transfer < 500; ++transfer) {
      const std::string amount = writer.number(10000);
      std::cout << "begin;";
      for (const char sign : {'+', '-'}) {
        // Nine transfers in ten touch the newest twentieth of the accounts.
        std::cout << "update accounts set balance = balance " << sign << amount
                  << " where id = " << kAccounts - 1 << " - "
                  << writer.number(transfer % 10 ? kAccounts / 20 : kAccounts) << ";";
      }
      std::cout << "commit;\n";
    }
  }
}

void write_sources(Writer writer, const std::string& folder) {
  constexpr int kFunctions = 6;
  for (int source = 0; source < 200; ++source) {
    std::ofstream file(folder + "/" + std::to_string(source) + ".c");
    file << "#include <stdio.h>\n#include <stdlib.h>\n#include <string.h>\nunsigned t[64];\n";
    for (int i = 0; i < kFunctions; ++i) {
      file << "/* " << writer.words(300) << "*/\nunsigned f" << i << "(unsigned x) {\n"
           << "  for (unsigned i = 0; i < " << writer.number(99) << "; ++i) {\n";
      for (int line = 0; line < 4; ++line) {
        file << "    if (x % 7 == " << writer.number(7) << ") t[i % 64] += x >> "
             << writer.number(9) << "; else x = x * " << writer.number(1 << 30)
             << "u + t[x % 64] + i;\n";
      }
      file << "  }\n  return x + strlen(\"" << writer.words(20) << "\");\n}\n";
    }
    file << "int main(void) {\n  unsigned x = 1;\n";
    for (int i = 0; i < kFunctions; ++i) file << "  x = f" << i << "(x);\n";
    file << "  printf(\"%u\\n\", x);\n}\n";
  }
}

}  // namespace
}  // namespace lab

int main(int argc, char** argv) {
  using namespace lab;
  const std::vector<std::string> words(argv, argv + argc);
  const auto number = [&](size_t i) { return std::stoull(words.at(i)); };
  const std::string& job = words.at(1);
  if (job == "memory") check_memory(number(2), number(3) * kMiB, number(4));
  if (job == "disk") check_disk(words.at(2));
  if (job == "own_disk") check_own_disk(words.at(2));
  if (job == "local_disk")
    use_local_disk(words.at(2), watch_for_nmis(), [&](bool ok) { report(words[2].c_str(), ok); });
  if (job == "scripted") follow_script(read_spec(words.at(2)));
  if (job == "churn") churn(number(2) * kMiB, [](bool ok) { report("churn", ok); });
  if (job == "steady")
    write_steadily(number(2) * kMiB, words.at(3).c_str(), [](bool ok) { report("steady", ok); });
  if (job == "vsock") echo_through_vsock([](bool ok) { report("vsock", ok); });
  if (job == "nested") run_nested_guest([](bool ok) { report("nested", ok); });
  if (job == "bank") write_bank(Writer(number(2)));
  if (job == "site") write_site(Writer(number(2)), words.at(3));
  if (job == "sources") write_sources(Writer(number(2)), words.at(3));
  for (uint64_t i = 0; job == "pattern" && i < kPatternMiB * kMiB / 8; ++i) {
    const uint64_t word = pattern(i);
    std::cout.write(reinterpret_cast<const char*>(&word), sizeof word);
  }
}
