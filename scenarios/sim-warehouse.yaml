# The warehouse night of lab/real-kernel, seed 1. journal/earlier-figures/0.3/simulator.md says where each figure comes from.
# lab/simulator/night_scenario.py prints the jobs.
name: sim-warehouse
cluster:
  racks: 1
  hosts_per_rack: 6
  disks_per_host: 1
  agent_memory: 323MB
  nic: 10Gbit/s
  disk: {seek: 8.2ms}
  linux: {memory: 608MB, agent_size: 134MB, read_ahead: 2MiB, drop_behind: true, replicas: 2, cores: 4}
framework: {fetcher: spark-sql, parallel_fetches: 6}
jobs:
  - {name: clicks_clean, maps: 144, reducers: 200, map_time: 431ms, reduce_time: 523ms, driver_time: 1469ms, shuffle: 2964266kB, scan: 2934234kB, output: 2863057kB, submit: 2448ms, executors: {application: clicks, slots: 3}}
  - {name: sessions, maps: 101, reducers: 214, map_time: 457ms, reduce_time: 446ms, driver_time: 1293ms, shuffle: 2887995kB, scan: 2812708kB, output: 28339kB, after: [clicks_clean], executors: {application: clicks, slots: 3}}
  - {name: item_interest, maps: 103, reducers: 20, map_time: 297ms, reduce_time: 1009ms, driver_time: 856ms, shuffle: 119594kB, scan: 38505kB, output: 18kB, after: [clicks_clean], executors: {application: clicks, slots: 3}}
  - {name: store_net, maps: 58, reducers: 134, map_time: 1718ms, reduce_time: 2008ms, driver_time: 1443ms, shuffle: 1654117kB, scan: 1121826kB, output: 1349233kB, submit: 3830ms, executors: {application: sales, slots: 3}}
  - {name: catalog_net, maps: 48, reducers: 67, map_time: 1548ms, reduce_time: 3164ms, driver_time: 821ms, shuffle: 947874kB, scan: 537451kB, output: 813932kB, submit: 3830ms, executors: {application: sales, slots: 3}}
  - {name: web_net, maps: 28, reducers: 40, map_time: 1781ms, reduce_time: 2500ms, driver_time: 370ms, shuffle: 594310kB, scan: 404836kB, output: 466252kB, after: [catalog_net], executors: {application: sales, slots: 3}}
  - {name: q49, maps: 135, reducers: 60, map_time: 300ms, reduce_time: 281ms, driver_time: 1124ms, shuffle: 280884kB, scan: 624007kB, output: 2kB, after: [web_net], executors: {application: sales, slots: 3}}
  - {name: scores, maps: 160, reducers: 271, map_time: 325ms, reduce_time: 220ms, driver_time: 1077ms, shuffle: 3266174kB, scan: 3238248kB, output: 65681kB, submit: 4746ms, executors: {application: ads, slots: 3}}
  - {name: attribution, maps: 288, reducers: 201, map_time: 214ms, reduce_time: 299ms, driver_time: 1155ms, shuffle: 2982898kB, scan: 2906783kB, output: 470178kB, submit: 9019ms, executors: {application: ads, slots: 3}}
  - {name: billing, maps: 76, reducers: 97, map_time: 330ms, reduce_time: 376ms, driver_time: 870ms, shuffle: 886908kB, scan: 524434kB, output: 327231kB, after: [scores, attribution], executors: {application: ads, slots: 3}}
  - {name: reach, maps: 35, reducers: 36, map_time: 473ms, reduce_time: 437ms, driver_time: 385ms, shuffle: 88568kB, scan: 19124kB, output: 765kB, after: [scores], executors: {application: ads, slots: 3}}
  - {name: q97, maps: 73, reducers: 19, map_time: 455ms, reduce_time: 1332ms, driver_time: 1052ms, shuffle: 86411kB, scan: 191041kB, output: 1kB, submit: 344ms, executors: {application: ads, slots: 3}}
  - {name: q93, maps: 59, reducers: 41, map_time: 825ms, reduce_time: 1997ms, driver_time: 425ms, shuffle: 610412kB, scan: 219380kB, output: 454kB, after: [q97], executors: {application: ads, slots: 3}}
  - {name: q25, maps: 95, reducers: 65, map_time: 688ms, reduce_time: 1527ms, driver_time: 576ms, shuffle: 901108kB, scan: 393723kB, output: 2kB, after: [q93], executors: {application: ads, slots: 3}}
  - {name: q51, maps: 57, reducers: 110, map_time: 468ms, reduce_time: 893ms, driver_time: 610ms, shuffle: 347478kB, scan: 191916kB, output: 1775kB, after: [q25], executors: {application: ads, slots: 3}}
  - {name: customer_value, maps: 158, reducers: 35, map_time: 641ms, reduce_time: 1928ms, driver_time: 992ms, shuffle: 366133kB, scan: 277340kB, output: 5910kB, after: [store_net, catalog_net, web_net, sessions, clicks_clean, item_interest, q49], executors: {application: marts, slots: 3}}
  - {name: training_set, maps: 130, reducers: 282, map_time: 418ms, reduce_time: 194ms, driver_time: 1698ms, shuffle: 3304124kB, scan: 3229892kB, output: 235646kB, after: [clicks_clean, customer_value], executors: {application: marts, slots: 3}}
  - {name: q94, maps: 47, reducers: 20, map_time: 529ms, reduce_time: 1067ms, driver_time: 1367ms, shuffle: 172678kB, scan: 77055kB, output: 1kB, after: [clicks_clean, sessions, item_interest, store_net, catalog_net, web_net, q49], executors: {application: marts, slots: 3}}
  - {name: tiny_addresses_0, maps: 7, reducers: 2, map_time: 305ms, reduce_time: 103ms, driver_time: 539ms, shuffle: 237kB, scan: 3453kB, submit: 3566ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_reasons_1, maps: 8, reducers: 2, map_time: 556ms, reduce_time: 619ms, driver_time: 299ms, shuffle: 1262kB, scan: 6259kB, submit: 15317ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_brands_2, maps: 8, reducers: 2, map_time: 380ms, reduce_time: 209ms, driver_time: 271ms, shuffle: 212kB, scan: 10235kB, submit: 22597ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_addresses_3, maps: 7, reducers: 2, map_time: 336ms, reduce_time: 86ms, driver_time: 386ms, shuffle: 236kB, scan: 3453kB, submit: 26057ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_reasons_4, maps: 8, reducers: 2, map_time: 339ms, reduce_time: 222ms, driver_time: 311ms, shuffle: 1032kB, scan: 6259kB, submit: 38090ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_brands_5, maps: 8, reducers: 2, map_time: 311ms, reduce_time: 60ms, driver_time: 295ms, shuffle: 215kB, scan: 10235kB, submit: 40150ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_addresses_6, maps: 7, reducers: 2, map_time: 365ms, reduce_time: 172ms, driver_time: 307ms, shuffle: 236kB, scan: 3453kB, submit: 50255ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_reasons_7, maps: 8, reducers: 2, map_time: 305ms, reduce_time: 129ms, driver_time: 309ms, shuffle: 1154kB, scan: 6259kB, submit: 59167ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_brands_8, maps: 8, reducers: 2, map_time: 290ms, reduce_time: 478ms, driver_time: 209ms, shuffle: 212kB, scan: 10235kB, submit: 62433ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_addresses_9, maps: 7, reducers: 2, map_time: 401ms, reduce_time: 49ms, driver_time: 306ms, shuffle: 229kB, scan: 3453kB, submit: 72975ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_reasons_10, maps: 8, reducers: 2, map_time: 253ms, reduce_time: 135ms, driver_time: 232ms, shuffle: 1032kB, scan: 6259kB, submit: 74821ms, executors: {application: analysts, slots: 1}}
  - {name: tiny_brands_11, maps: 8, reducers: 2, map_time: 232ms, reduce_time: 68ms, driver_time: 200ms, shuffle: 215kB, scan: 10235kB, submit: 86524ms, executors: {application: analysts, slots: 1}}
