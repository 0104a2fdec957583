#pragma once

#include <string>
#include <vector>

#include "base/units.h"

namespace gangway {

// Writes a migration stream as QEMU does.
class QemuStream {
 public:
  static constexpr uint64_t kMemoryBytes = 64 * kMiB;  // of "pc.ram"; "pc.bios" has two pages

  QemuStream& header() {
    text("QEVM").number(3, 4);
    return is_old ? *this : number(7, 1).number(10, 4).text("pc-q35-7.2");
  }
  QemuStream& command(int command, std::string_view data = "") {
    return number(8, 1).number(command, 2).number(data.size(), 2).text(data);
  }
  QemuStream& start(std::string_view section) {
    return number(1, 1).number(2, 4).name(section).number(0, 4).number(4, 4);
  }
  QemuStream& start_ram() {
    start("ram").number((kMemoryBytes + 2 * kPageSize) | 0x4, 8);
    return name("pc.ram").number(kMemoryBytes, 8).name("pc.bios").number(2 * kPageSize, 8).close();
  }
  QemuStream& part() { return number(2, 1).number(2, 4); }
  QemuStream& end() { return number(3, 1).number(2, 4); }
  QemuStream& close() { return number(0x10, 8).footer(2); }
  QemuStream& footer(int id) { return is_old ? *this : number(0x7e, 1).number(id, 4); }
  // An empty name stands for the block of the page before.
  QemuStream& page(std::string_view block, uint64_t page, char fill) {
    number(page * kPageSize | (fill != 0 ? 0x8 : 0x2) | (block.empty() ? 0x20 : 0), 8);
    if (!block.empty()) name(block);
    return text(std::string(fill != 0 ? kPageSize : 1, fill));
  }
  QemuStream& devices(std::string_view description = R"({"devices": []})") {
    number(4, 1).number(3, 4).name("timer").number(0, 8).text("}").footer(3);
    if (description.empty()) return number(0, 1);
    return number(0, 1).number(6, 1).number(description.size(), 4).text(description);
  }

  QemuStream& number(uint64_t value, size_t size) {
    while (size-- > 0) bytes.push_back(static_cast<char>(value >> (8 * size)));
    return *this;
  }
  QemuStream& name(std::string_view name) { return number(name.size(), 1).text(name); }
  QemuStream& text(std::string_view text) {
    bytes += text;
    return *this;
  }

  // Two rounds, in which a page of each block changes, and the rest.
  static std::string typical() {
    QemuStream stream;
    stream.header().command(1).command(2, "ping").start_ram();
    stream.part().page("pc.ram", 0, 'a').page("", 1, 0).page("pc.bios", 0, 'b').close();
    stream.part().page("", 1, 0).page("pc.ram", 1, 'c').number(0x200, 8).close().command(11);
    return stream.end().page("", 7, 'd').page("pc.bios", 0, 'e').close().devices().bytes;
  }

  bool is_old = false;  // as a machine type up to 2.3
  std::string bytes;
};

}  // namespace gangway
