// Sizes, rates and durations on the command line.
#include "settings/quantities.h"

#include <gtest/gtest.h>

namespace baton::settings {
namespace {

using Error = std::invalid_argument;

TEST(Quantities, SizesTakeBinaryAndDecimalUnitsAndFractions) {
  EXPECT_EQ(parse_size("2GiB"), 2_GiB);
  EXPECT_EQ(parse_size("0.5MiB"), 512_KiB);
  EXPECT_EQ(parse_size("1.5MB"), Bytes{1'500'000});
  EXPECT_EQ(parse_size("0"), Bytes{});
}

TEST(Quantities, RatesAreSizesPerSecond) {
  EXPECT_EQ(parse_rate("4MiB/s").in(1s), 4_MiB);
  EXPECT_THROW(parse_rate("4MiB"), Error);
  EXPECT_GT(parse_rate("0.5B/s").bytes_per_s, 0);
}

TEST(Quantities, RatesMayBeInBits) {
  EXPECT_EQ(parse_rate("25Gbit/s").in(1s), Bytes{3'125'000'000});
  EXPECT_EQ(parse_rate("1.5Mbit").in(1s), Bytes{187'500});
  for (const auto* rate : {"Gbit/s", "-1Gbit/s", "nanMbit", "1e30Tbit/s", "25G/s", "25G", "25Gb"}) {
    EXPECT_THROW(parse_rate(rate), Error) << rate;
  }
}

TEST(Quantities, DurationsCombineUnits) {
  EXPECT_EQ(parse_duration("300ms"), 300ms);
  EXPECT_EQ(parse_duration("1h30m"), 90min);
  EXPECT_EQ(parse_duration("0"), 0s);
}

TEST(Quantities, HaveTheirUsualSpellings) {
  for (const auto* size : {"2 GiB", "2G", "2g", "2Gi", "2gib", " 2048 M\r"}) EXPECT_EQ(parse_size(size), 2_GiB) << size;
  EXPECT_EQ(parse_size("2gb"), Bytes{2'000'000'000});
  for (const auto* rate : {"10 Gbit/s", "10Gbps", "10gbps", "10Gb/s", "10gbit", "1.25GB/s", "1250 MBps"}) {
    EXPECT_EQ(parse_rate(rate).bytes_per_s, 1.25e9) << rate;
  }
  for (const auto* day : {"1d", "24 h", "1440min", "23h 60m", "86400 seconds", "86400000 ms"}) {
    EXPECT_EQ(parse_duration(day), 24h) << day;
  }
}

TEST(Quantities, ARateThatCouldBeBitsOrBytesIsRefused) {
  for (const auto* rate : {"100mb/s", "1gb/s", "100Mib/s", "1Gibps"}) EXPECT_THROW(parse_rate(rate), Error) << rate;
}

TEST(Quantities, ANumberWithoutAUnitIsRefused) {
  EXPECT_THROW(parse_size("64"), Error);
  EXPECT_THROW(parse_duration("300"), Error);
}

TEST(Quantities, NegativeAndAbsurdValuesAreRefused) {
  for (const auto* size : {"", "MiB", "-1MiB", "nanB", "infB", "1e30GiB", "1 2MiB", "1,5GiB", "1GiB2MiB"}) {
    EXPECT_THROW(parse_size(size), Error) << size;
  }
  for (const auto* duration : {"", "-1s", "inf", "9999h"}) EXPECT_THROW(parse_duration(duration), Error) << duration;
}

}  // namespace
}  // namespace baton::settings
