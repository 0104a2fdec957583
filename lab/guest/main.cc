#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "digest.h"
#include "disk_files.h"
#include "floor.h"
#include "replay.h"
#include "run.h"

namespace lab {
namespace {

using Json = nlohmann::json;

Json read_json(const std::string& path) {
  std::ifstream file(path);
  if (!file) fail("opening " + path);
  return Json::parse(file);
}

Json floor_of(const std::string& path) {
  const Json list = read_json(path);
  std::vector<Snapshot> guests;
  for (const Json& guest : list.at("guests")) {
    guests.push_back(
        {read_spec(guest.at("spec")), guest.at("writes"), guest.at("rack"), guest.at("leaving")});
    for (const Json& disk : guest.value("disks", Json::array())) {
      guests.back().disks.push_back(
          {read_disk_spec(disk.at("spec")), disk.at("writes"), disk.at("base_must_cross")});
    }
  }
  const Floor floor = find_floor(guests);
  return {{"floor_bytes", floor.bytes},     {"floor_pages", floor.distinct_pages},
          {"rack_bytes", floor.rack_bytes}, {"pages", floor.pages},
          {"zero_pages", floor.zero_pages}, {"shared_pages", floor.shared_pages}};
}

Json image_of(const Spec& spec, uint64_t writes, const std::string& path) {
  const Replay replay(spec, writes);
  std::ofstream file;
  if (!path.empty()) file.open(path, std::ios::binary);
  Sha256 digest;
  std::array<uint8_t, kPageSize> content{};
  for (uint32_t page = 0; page < replay.pages(); ++page) {
    replay.fill(page, content);
    digest.add(content);
    if (file.is_open()) file.write(reinterpret_cast<const char*>(content.data()), content.size());
  }
  if (!path.empty() && !file.flush()) fail("writing " + path);
  return {{"sha256", digest.hex()}, {"writes", writes}};
}

void make_disk(const Disk& disk, bool only_base, const std::string& path) {
  if (!only_base) return write_own_blocks(disk, path);
  const std::optional<Base>& base = disk.base();
  if (!base) throw std::runtime_error(disk.spec().name + " has no base");
  write_base(*base, path);
}

Json findings_of(const Disk& disk, const std::string& map) {
  std::vector<StoredExtent> extents;
  for (const Json& each : read_json(map)) {
    extents.push_back({each.at("start"), each.at("length"), each.at("file"), each.at("offset")});
  }
  const DiskFindings found = check_disk(disk, extents);
  return {{"wrong_blocks", found.wrong_blocks},
          {"first_wrong_byte", found.first_wrong_byte},
          {"lost_writes", found.lost_writes}};
}

}  // namespace
}  // namespace lab

int main(int argc, char** argv) {
  std::string spec, host, start, list, out;
  uint64_t writes = 0;
  bool only_base = false;

  CLI::App app("An emulated guest for Gangway's lab. gangwayd starts it.", "gangway-guest");
  app.add_option("--spec", spec, "The guest's spec, in JSON");
  app.add_option("--host", host, "The host that it runs on");
  app.add_option("--start", start, "How it starts")->check(CLI::IsMember({"boot", "empty"}));
  CLI::App* floor = app.add_subcommand("floor", "Work out the least that a drain must send");
  floor->add_option("FILE", list, "The guests and their writes, in JSON")->required();
  CLI::App* image = app.add_subcommand("image", "Work out a guest's memory and its SHA-256");
  image->add_option("--spec", spec, "The guest's spec, in JSON")->required();
  image->add_option("--writes", writes, "After this many writes");
  image->add_option("--out", out, "Write the memory to this file");
  CLI::App* disk = app.add_subcommand("disk", "Make a raw file of a local disk's own blocks");
  CLI::App* check = app.add_subcommand("check-disk", "Compare a local disk with its writes");
  for (CLI::App* each : {disk, check}) {
    each->add_option("--spec", spec, "The disk's spec, in JSON")->required();
    each->add_option("--writes", writes, "After this many writes");
  }
  disk->add_option("--out", out, "The file")->required();
  disk->add_flag("--base", only_base, "Make its base instead");
  check->add_option("--map", list, "Where its bytes are stored, in JSON")->required();
  CLI11_PARSE(app, argc, argv);

  try {
    if (*floor) {
      std::cout << lab::floor_of(list) << '\n';
    } else if (*image) {
      std::cout << lab::image_of(lab::read_spec(spec), writes, out) << '\n';
    } else if (*disk) {
      lab::make_disk(lab::Disk(lab::read_disk_spec(spec), writes), only_base, out);
    } else if (*check) {
      std::cout << lab::findings_of(lab::Disk(lab::read_disk_spec(spec), writes), list) << '\n';
    } else if (spec.empty() || start.empty()) {
      std::cerr << app.help();
      return 2;
    } else {
      lab::run_guest(lab::read_spec(spec), host, start == "boot");
    }
  } catch (const std::exception& error) {
    std::cerr << "gangway-guest: " << error.what() << '\n';
    return 1;
  }
}
