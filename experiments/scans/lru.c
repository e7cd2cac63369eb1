// lru MOUNT LIMIT_MB MEMINFO: keeps the cached pages of one mount's own files under a limit, oldest first, and flushes them as the kernel would.
#define _GNU_SOURCE
#include <fcntl.h>
#include <ftw.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <sys/prctl.h>
enum {CH=512<<10,N=512};
struct f{char path[300];int seen,dirtied;long dirty,cached,evicted;short pages[N];int at[N];}*fs[1<<17];
struct c{struct f*f;int i,at;}cs[1<<18];int nc,tick;long total,dirty,wb,limit;volatile long lastdirty;
int visit(const char*p,const struct stat*st,int t,struct FTW*w){
 if(t!=FTW_F||!st->st_size)return 0; int fd=open(p,O_RDONLY);if(fd<0)return 0;
 struct f*f=fs[st->st_ino];if(!f)f=fs[st->st_ino]=calloc(1,sizeof*f);
 if(f->seen<tick-2)memset(f,0,sizeof*f); f->seen=tick;strncpy(f->path,p,299);
 long r[2]={0,0},c[5];syscall(451,fd,r,c,0);total+=c[0];dirty+=c[1];wb+=c[2];
 if(c[1]&&!f->dirty)f->dirtied=tick; f->dirty=c[1]; int same=f->cached==c[0],unclean=c[1]+c[2]>0;f->cached=c[0];
 for(int i=0;i<N&&(long)i*CH<st->st_size;i++){
  if(!same){r[0]=(long)i*CH;r[1]=CH;syscall(451,fd,r,c,0);if(c[0]>f->pages[i])f->at[i]=tick;f->pages[i]=c[0];}
  if(f->pages[i]&&!unclean)cs[nc++]=(struct c){f,i,f->at[i]};}
 close(fd);return 0;}
int cmp(const void*a,const void*b){return((struct c*)a)->at-((struct c*)b)->at;}
void*flush(void*u){static struct c d[1<<17];for(;;usleep(50000)){long over=lastdirty-limit/10;if(over<=0)continue;int n=0;
 for(int i=0;i<1<<17;i++)if(fs[i]&&fs[i]->dirty&&fs[i]->seen>=tick-1)d[n++]=(struct c){fs[i],0,fs[i]->dirtied};
 qsort(d,n,sizeof*d,cmp);for(int i=0;i<n&&over>0;i++){int fd=open(d[i].f->path,O_RDONLY);if(fd<0)continue;over-=d[i].f->dirty;d[i].f->dirty=0;sync_file_range(fd,0,0,2);close(fd);}lastdirty=0;}}
int main(int n,char**a){prctl(PR_SET_PDEATHSIG,9);limit=atol(a[2])*256;int out=open(a[3],O_WRONLY|O_CREAT,0644);pthread_t t;pthread_create(&t,0,flush,0);
 for(tick=5;;tick++,usleep(120000)){nc=total=dirty=wb=0;nftw(a[1],visit,20,FTW_PHYS);lastdirty=dirty;qsort(cs,nc,sizeof*cs,cmp);
  for(int i=0;i<nc&&total>limit;i++){struct f*f=cs[i].f;int fd=open(f->path,O_RDONLY);if(fd<0)continue;long r[2]={(long)cs[i].i*CH,CH},c[5];
   posix_fadvise(fd,r[0],CH,POSIX_FADV_DONTNEED);syscall(451,fd,r,c,0);if(c[0])posix_fadvise(fd,r[0]&-(2L<<20),2<<20,POSIX_FADV_DONTNEED);
   close(fd);total-=f->pages[cs[i].i];f->cached=-1;}
  char b[999];pwrite(out,b,sprintf(b,"MemTotal: 16000000 kB\nMemFree: %12ld kB\nMemAvailable: %12ld kB\nActive(file): 0 kB\nInactive(file): %12ld kB\nDirty: %12ld kB\nWriteback: %12ld kB\nMapped: 0 kB\nShmem: 0 kB\n",(total<limit?limit-total:0)*4+atol(a[4]),limit*4,(total<limit?total:limit)*4,(dirty<limit/10?dirty:limit/10)*4,(wb<limit/10?wb:limit/10)*4),0);}}
