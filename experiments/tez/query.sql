create external table users (id bigint, segment int, profile string)
    row format delimited fields terminated by ',' location '${env:WORK}/tables/users';
create external table events (id bigint, body string)
    row format delimited fields terminated by ',' location '${env:WORK}/tables/events';
select segment, count(*), sum(crc32(concat(body, profile)))
    from events join users on events.id = users.id group by segment order by segment;
