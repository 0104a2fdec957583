#include "base/units.h"

#include "support/scratch.h"

namespace gangway {
namespace {

TEST(Units, AreParsed) {
  EXPECT_EQ(parse_size("256MiB"), 256 * kMiB);
  EXPECT_EQ(parse_size("1.5GiB"), 1536 * kMiB);
  EXPECT_EQ(parse_bit_rate("2.5Gbps"), 2'500'000'000);
  EXPECT_EQ(parse_duration("300ms"), 300ms);
  EXPECT_EQ(parse_duration("5m"), 5min);
}

TEST(Units, AreReadAsTheyArePrinted) {
  EXPECT_EQ(parse_size(format_bytes(7.5e9)), 7'500'000'000);
  EXPECT_EQ(parse_size(" 8 GiB "), 8 * kGiB);
  EXPECT_EQ(parse_bit_rate(format_bit_rate(25e9)), 25'000'000'000);
  for (const Duration time : {Duration(300ms), Duration(61500ms), Duration(425s)})
    EXPECT_EQ(parse_duration(format_duration(time)), time);
  EXPECT_EQ(parse_duration("1h30m"), 90min);
}

TEST(Units, ARateIsReadAsPeopleTypeIt) {
  for (const char* text : {"25G", "25g", "25gbps", "25Gbit/s", "25 Gb/s", "25Gbit", "25000mbps"})
    EXPECT_EQ(parse_bit_rate(text), 25'000'000'000) << text;
  EXPECT_EQ(parse_bit_rate("25GBIT/S"), 25'000'000'000);
  for (const char* text :
       {"25GB/s", "25GB", "25GiB/s", "3 MBps", "100MB/S", "100MB/Sec", "100MBPS", "100 MBytes/s"})
    EXPECT_THAT([&] { parse_bit_rate(text); }, Fails(Error::kInvalid, "counts bytes")) << text;
  for (const char* text : {"25", "G", "-1G", "2,5G", "25Gx", "1e30G", "1G 2M"})
    EXPECT_THAT([&] { parse_bit_rate(text); }, Fails(Error::kInvalid, "is not a rate")) << text;
}

TEST(Units, AFractionEqualsItsOtherSpellings) {
  EXPECT_EQ(parse_bit_rate("4.1G"), parse_bit_rate("4100M"));
  EXPECT_EQ(parse_size("4.1GB"), parse_size("4100MB"));
  EXPECT_EQ(parse_duration("4.1s"), 4100ms);
}

TEST(Units, AreRefusedWithAnExample) {
  for (const char* text : {"1h30", "30m1h", "1h-5m", "1m1min"})
    EXPECT_THAT([&] { parse_duration(text); }, Fails(Error::kInvalid, "or 1h30m")) << text;
  for (const char* text :
       {"", "8", "GiB", "8Gb", "8 G iB", "1GiB 5MiB", "-1GiB", "nanGiB", "infGiB", "1e30GiB"}) {
    EXPECT_THAT([&] { parse_size(text); }, Fails(Error::kInvalid, "such as 256MiB")) << text;
  }
  EXPECT_THAT([] { parse_bit_rate("25GBps"); }, Fails(Error::kInvalid, "such as 400Mbps"));
  EXPECT_THAT([] { parse_duration("3000000h"); }, Fails(Error::kInvalid, "such as 300ms"));
}

TEST(Units, AreFormattedWithoutExponents) {
  EXPECT_EQ(format_bytes(0), "0 B");
  EXPECT_EQ(format_bytes(999.7), "1 kB");
  EXPECT_EQ(format_bytes(7.94e9), "7.94 GB");
  EXPECT_EQ(format_bit_rate(1.2e15), "1200.0 Tbps");
  EXPECT_EQ(format_duration(999ms), "999 ms");
  EXPECT_EQ(format_duration(61500ms), "61.5 s");
  EXPECT_EQ(format_duration(425s), "7 min 5 s");
}

}  // namespace
}  // namespace gangway
