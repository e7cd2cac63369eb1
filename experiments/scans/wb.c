// wb MOUNT LEAST_MB DROP: writes each large file whole as it is closed. DROP 1 then drops HDFS's blocks, and 2 all.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <sys/stat.h>
#include <sys/fanotify.h>
int main(int n,char**a){int f=fanotify_init(0,O_RDONLY);fanotify_mark(f,FAN_MARK_ADD|FAN_MARK_FILESYSTEM,FAN_CLOSE_WRITE,AT_FDCWD,a[1]);
 struct fanotify_event_metadata e;while(read(f,&e,sizeof e)>0){struct stat s;fstat(e.fd,&s);char l[99],p[999]={0};sprintf(l,"/proc/self/fd/%d",e.fd);readlink(l,p,998);
  if(s.st_nlink&&s.st_size>=atol(a[2])<<20){sync_file_range(e.fd,0,0,6);if(atoi(a[3])>=(strstr(p,"blk_")?1:2))posix_fadvise(e.fd,0,s.st_size-65536,POSIX_FADV_DONTNEED);}close(e.fd);}}
